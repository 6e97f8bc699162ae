# A result from 0.3.0 was migrated twice

**Found by** an independent tester, on a real node. A program that already had its migration on 0.3.0 answered a call with 2500 cents. After the upgrade, the repeat gave 250000. So did an ended saga whose plan declared `returning`. Release 0.4.0 gave both as written.

**Cause.** A result from before format 4 has no type hash, and reads as 0. That is also the hash of a record that has had no migration.

**Fix.** Such a result is known by its request's digest, which 0.4.0 also kept when it rewrote a row. Format 3 counted the migrations of a saga's record, and that count now decides.
Any other result is never converted. It gets 410 if its type holds a migrated record.

**What failed.** We first gave it as written if no old type read it. An independent tester got 25 for 2500 at once, from a type tag or a derived field that the old type lacked: `tagged-old-result-skips-migration`.
A saga that ended on 0.2.0 names no version of its plan, so its `returning` was never read: `oldest-result-ignores-returning`. Going by the newest version's broke too, as did a version that had been removed, and a record stored as `{}`.
A result whose plan is unknown now gets 410 if any version declares a migrated record. That also refuses some sound ones: `newer-plan-refuses-old-result`.

**Rejected.** Giving them all as written: the migration may be newer than the result. Taking a missing count for 0: 0.4.0 dropped the count from the rows that it rewrote. Taking a result that lacks one of an old type's fields for a new one: an older build may have lacked that field too.

**Cost.** The repeat of such a call from 0.3.0 or earlier gets 410 until its key expires, even if the result was up to date. Nothing that was stored can tell.

**Tests.** `OldResultsTest`, and `checks/finds/old-result-is-migrated-twice`.
