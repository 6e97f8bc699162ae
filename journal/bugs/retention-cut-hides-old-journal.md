# After a cut of the retention, one expired entry hid a journal's older ones

**Found by** an independent tester, who cut an hour to 5 s. One turn and 8 s later, the journal was empty.

**Cause.** A journal is a chain from its newest entry, and readers took the first expired entry for its end. For sagas this was [known](purge-stops-at-expired-entry.md), and the older entries were blanked early.

**Fix.** An entry with a shorter retention than the one before it also writes a bridge to that one, in a row of the owner's (`Bridges`). Pages and searches take the next bridge when they meet an expired entry. The redactor's queue removes a bridge when its entry expires.
Deleting an object drops its bridges, and a purge blanks what they lead to. A saga's older entries are still blanked once the saga has expired, since no purge could then reach them.

**Rejected.** Keeping new entries for as long as the old ones breaks a short `withJournalRetention`, which is a promise of erasure. Searching the longer retention's blocks costs a whole shard's journal for one page.
A list of heads in the owner's row needs three encodings: objects, sagas' rows and sagas' records.

**Cost.** Two small rows for each owner that has an entry on both sides of a cut. One more look-up at a deletion, at a purge, and when a page meets an expired entry. Other turns pay one comparison.

**Left.** Bridges are written from format 7. Entries that an earlier cut has hidden stay hidden until they expire, since nothing records where they are.

**Tests.** `RetentionChangeTest.anObjectsEntriesOutlastLaterOnesThroughSeveralCuts`, `butNotItsDeletion` and `aRunningSagaKeepsItsStartThroughACut`.
