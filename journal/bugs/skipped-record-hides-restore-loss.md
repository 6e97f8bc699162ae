# Skipping a record hid a restore's loss

**Found by** an independent tester. A task had failed at a bad record, and the cluster was then restored. The operator skipped the record, and the sink ran on: the wallet had "ac" of "abc".

**Cause.** `Admission` took any offset that was set in the new history for a rewind. This one had moved forward.

**Fix.** A partition goes on only from an offset that [every shard has marked](../sink-marks.md). Setting an offset no longer suffices.

**Cost.** Up to 50 small writes a second for each busy task. A rewind to exactly the first lost record can be refused if the marks lagged, and the status then names the offset to use.

**Tests.** `LossTest.inAnotherHistoryAPartitionGoesOnOnlyFromAnOffsetThatTheClusterHasMarked` and `everyShardHearsHowFarAPartitionIsSettledAndNoMore`, and the check of this name.
They replace the test that any offset which was set admits its partition.
