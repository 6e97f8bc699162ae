# A raise of the retention brought expired sagas back, outside their indexes

**Found by** an independent tester. Sagas that had answered 410 came back, so a scan had 79 and the index 56.

**Cause.** A raise extends every row that the store still has, and stores drop rows up to a quarter of the retention late. The index had taken its entries back on time.

**Fix.** What a leader has once treated as expired stays so. `hasExpired` records its threshold in the shard's `Retention` row whenever it first finds a row to be gone, and no raise reaches below that. Reads, repeats, indexes and stores all go by that row.
A leader that may have missed a raise records nothing, and leaves expired sagas' entries alone until it knows.

| option | why not |
| --- | --- |
| Fill the index again after a raise | A saga whose purge got 410 would still come back with its data. |
| Forget all that had expired when the raise is adopted | A cluster that is stopped in order to raise its retention would lose keys that nobody had seen expire. `ExpiryTest.norBeforeARaisedRetentionHasPassed` forbids that. |
| Go by the shard's last commit | An idle shard can answer 410 long after it. |

**Cost.** A read that is the first to see a row expired now commits one small row. Totals lag behind expiry while a node can't reach the directory. The threshold is a fourth number in the row, so it is written only from format 7.

**Left.** Sagas that an earlier release has already revived stay out of their indexes until they expire.

**A wrong test.** The first version passed on the old code, since it waited so long that the simulated store had dropped the rows. It now raises the retention as soon as a saga gives 410.

**Test.** `RetentionChangeTest.aRaiseBringsBackNoSagaThatHasExpired`.

**A test that changed.** `IndexFaultsTest.aSagasEntriesGoWhenItIsPurgedOrExpires` skipped to an hour past its sagas' expiry, and required their entries to be gone 3 s later. A node takes a skip for a sleep, and needs over 3 s of answers to rule out a raise, so the entries now went a little later, as did the sagas' rows.
The test now skips to 10 s before the expiry, requires every entry to be there, and requires all to be gone 3 s after it.
