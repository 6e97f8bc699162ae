# Deleting a sink's offsets skipped the lost records

**Found by** an independent tester. A sink had `auto.offset.reset=latest`. After a restore the operator deleted its offsets twice, as its message said, and the wallet had "ad" of "abcd".

**Cause.** `Admission` lifted its guard once the sink had no offsets, and assumed that it would start at the beginning.

**Fix.** The same [marks](../sink-marks.md) judge wherever the sink starts. Requiring `earliest` would have broken every sink's settings, and forbidden the usual way to attach to an old topic.

**Cost.** On a cluster that has had a loss, a new sink that does not begin at offset 0 needs `skald.allow.loss` once, where it needed two deletions.

**Tests.** `LossTest.inAnotherHistoryAPartitionGoesOnOnlyFromAnOffsetThatTheClusterHasMarked` and `withNoMarksAPartitionGoesOnFromItsBeginningOrWithLeave`, and the check of this name.
