# The metric of erasure ignored queued removals

**Found by** an independent tester, by reading. A large object's collections, a purged journal and refused messages are removed in spare time. `skald_erased_before_seconds` went past their deletion meanwhile.

**Fix.** Each pass looks at the three queues in each store. A store that has a backlog holds the metric at the last time when it had none. That is kept for each store, since on a busy node some store nearly always has one.

**What we got wrong.** It ignored messages, and [took a busy queue for a stuck one](steady-deletions-hold-erasure-metric.md).

**Test.** `ErasureTest.norWhatADeletionHasLeftToBeRemovedLater`.
