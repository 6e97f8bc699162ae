# The sink ran on after Skald had lost its records

**Found by** an independent tester. `assume-lost` lost the second of three records. The wallet had "ac", and after a rewind "acb".

**Cause.** The sink never looked at the cluster's history.

**Fix.** `HistoryWatch` ties a task to the cluster and history that it began in, and fails it on seeing another. Looking is not enough: in the usual case a batch is already waiting for the dead shard when the operator gives the node up. So each batch names its history, a node refuses one of another, and the gateway gives up any request that it took in an earlier history. Sagas go by the stream, so the sink asks before each batch of them.

**Cost.** One small request every two seconds, and one for each batch of sagas. The task also fails if nothing was lost, since Skald can't know that.

That first fix missed a task that starts after the change, or is just restarted. Connect lets a sink write metadata with its offsets, but not read it back. So from format 5 the directory stores each sink's history (`Sinks`), and the connector's `alterOffsets` clears it. [That note could itself be lost](lost-note-hides-lost-records.md).

**Tests.** `PipelineTest.noRecordGoesToAnotherHistoryUntilTheOffsetsAreSet`, and `HistoriesTest.aRequestThatWaitsForALeaderIsNotCarriedIntoTheNextHistory`.
