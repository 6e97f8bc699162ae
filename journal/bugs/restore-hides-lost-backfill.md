# A mark covers records that the sink never read, and hides their loss

**Found by** an independent tester, on a real node with a real broker and worker.

**Harm.** Records whose offsets are committed are lost, and the restarted task runs on in silence.

**Promise.** `docs/kafka.md`: after a restore "a partition goes on only from an offset that all shards have", and "The lost records are applied again, in order."

**Trigger.** A sink joins a topic at its end. After a backup, it is rewound to apply the older records. The cluster is then restored.

**Seen.** In 2 of 2 runs the wallet had "c" of "abc", and no rewind was asked for. With a backup from after the rewind it had all three.
0.6.0 was not run. By reading it asks for a rewind after every loss, so this is a regression.

**Cause,** read. A mark is the consumer's position, and `Admission.judge` takes it to mean that every record below it had been applied. It does not say where the sink began, or what was skipped.

**Siblings,** read. A bad record is skipped before the backup, and applied by a rewind after it, once its handler is mended. If the sink has gone further, the status asks for a rewind, but its "safe" offset is above those records.

**Test.** `checks/finds/restore-hides-lost-backfill`.

**Tried first.** The task stopped after every loss until an offset had been set, and its status warned of this case. The offset that it called safe was still too high.

**Fix.** A mark [says where its run of offsets began](../sink-rewinds.md#what-a-mark-proves). If the topic still has earlier records, no later offset is called safe. The operator goes back to the topic's start, or gives leave.

**Cost.** Eight bytes in each mark. Until the records before a skip or a late start leave the topic, a loss needs `skald.allow.loss`.

**Tests.** `LossTest.aMarkSaysWhereItsRunOfOffsetsBegan`, `noOffsetIsSafeBeyondRecordsThatALostRewindMayHaveApplied` and `recordsThatLeftTheTopicBeforeTheMarkBeganAreNoGap`.
