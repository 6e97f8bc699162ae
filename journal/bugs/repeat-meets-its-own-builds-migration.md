# A repeat was judged by migrations that its own build had

**Found by** us and by an independent tester. After a deploy that added an unrelated migration, a repeat's 5 became 500, or a free-form result got 410.

**Cause.** A key keeps one hash of all its build's migrations. Once that differed, every migration counted as new.

**Fix.** The hash is a sum over the records, so `MigrationCounts` finds the earlier build's counts by taking up to three migrations off this one's.
Only those count against a result. One that would go through a migration which its build had gets 410.

**Cost.** One search for each earlier build. Nothing more is stored.

**Not fixed.** A key from format 4 has no such hash, so all migrations count (`upgrade-refuses-free-form-repeat`). The directory's history does not date them, and an object's version may be later than its key.
Giving the first answer would be wrong whenever a migration did come since, so the 410 stays. All count too if over three were added, or a migrated class was renamed or removed.

**Test.** `KeptResultsTest.norAfterOneThatAddsOnlyAnotherRecords` and the three after it.
