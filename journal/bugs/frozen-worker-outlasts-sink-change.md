# A worker that wakes after a sink's change applies its records a second time

**Found by** an independent tester, on a real node with a real broker and two distributed workers. [The design](../sink-marks.md#what-remains) foresaw it, but no test or known issue had it.

**Harm.** Records take effect twice, once under each set of settings. No task fails.

**Promise.** `docs/kafka.md`: each record is applied "once in effect", with no exception for a worker that is paused or cut off.

**Trigger.** A sink is behind, and one of its workers freezes with records in hand. The sink is changed by the manual's three steps. Its offsets do stand still, and the change is granted. The worker then wakes.

**Seen.** In 2 of 2 runs, 7 of 16 records reached both a wallet and an account. When the worker woke before the change, none did. 0.6.0 was not run.

**Cause,** read. A batch names its history, but not its settings. So nothing in Skald turns away the old task's lanes, which send before Connect stops that task. The other worker has by then read those records under the new settings.

**Siblings,** read. A worker that is cut off should do the same, as should a sink that starts sagas, and a batch that waits in a paused node or a proxy. A task holds up to 16 MiB of records.

**Test.** `checks/finds/frozen-worker-outlasts-sink-change`.

**Fix.** A change [sets a fence on every shard](../sink-changes.md#the-fence) before it last checks what has been applied. The shard turns away an older task's calls and starts, wherever they have waited, and that task fails. It costs one read of a row for each record.

`PipelineTest.aTaskThatOutlastsAChangeAppliesNoMoreRecords` shows it for calls and sagas, and `SinkFenceTest` through a split, a power cut and a restore.
