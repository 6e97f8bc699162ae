# The metric of erasure ignored queued removals

**Found by** an independent tester, by reading. A large object's collections, a purged journal and refused messages are removed in spare time. `skald_erased_before_seconds` went past their deletion meanwhile.

**Fix.** Each pass looks at the three queues in each store. A store that has a backlog holds the metric at the last time when it had none. That is kept for each store, since on a busy node some store nearly always has one.

**Left.** Index entries and a split's copies are removed by messages, which the receiving node can't know of. They count from their arrival. A shard whose queue is never empty at a pass holds the metric still, which errs on the safe side.

**Test.** `ErasureTest.norWhatADeletionHasLeftToBeRemovedLater`.
