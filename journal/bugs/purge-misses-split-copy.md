# A purged saga's input stayed in the other half of a split

**Found by** an independent tester, who split a shard while a checkout ran, purged the checkout, and found its input on all three nodes.

**Cause.** Both halves keep every journal block, and a purge blanks entries only in the half that owns the saga.

**Fix.** When the sweep deletes the row of one of the other half's running sagas, it first queues that saga's journal to be blanked. The sweep does not count as ended until that
queue is empty. By reading, a purge just before a split had the same hole, since the sweep deleted the other half's queued redactions. Both halves now keep those.

**Cost.** The blocks that hold running sagas' entries are rewritten after a split. Taken in the sweep's order, which is by hash, a block would be rewritten once for each entry,
so from format 3 these rows are ranked by batch.

**Test.** `PurgeTest.aSagaThatRanThroughASplitLeavesNothingInEitherHalf`.

**Not done.** Doing the same for ended sagas would send a shard's whole journal through its log at every split. [Their purges are passed on](purge-misses-ended-saga-after-split.md) instead.
