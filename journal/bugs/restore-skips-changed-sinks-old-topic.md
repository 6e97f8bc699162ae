# After a restore, a sink that was moved to a new topic and new settings skips the old topic's lost records

**Found by** an independent tester, on a real node with a real broker and worker.

**Harm.** Lost records that Kafka still has are never applied, and the sink runs on with no leave to give them up. It is a regression: 929b5a6eb asks for the old settings, and ends with every record.

**Promise.** `docs/kafka.md`: after a restore, "the lost records are applied again, in order", and the status says if "records belong to other settings".

**Trigger.** One change gives a sink both a new `topics` and a new object. A backup from before it is restored, and the operator sets the offsets that the status calls safe.

**Seen.** In 2 of 2 runs the wallet ended with "a" of "ab", and no task had failed. The status never asked for the old settings. It said that the old topic's records "can't be read again" and "need your leave", but the topic had them all, and the sink went on without that leave. With the topic kept, every record returned.

**Cause,** read, and the status agrees. `SettingsChange.isReached` passes over each partition that the *task's* settings don't read. So the old settings' stretch counts as done for the new ones.
`Loss.prove` then takes the floor for the old topic's first offset, which gives the false "can't be read again". Only assigned partitions need the leave.

**Siblings,** read. A change of handler with a new topic takes the same path, and so does a topic that was dropped after the change. If only some topics were dropped, the status asks for the old settings, but not for their `topics`.

**Test.** `checks/finds/restore-skips-changed-sinks-old-topic`, and `LossTest.settingsThatReadAnotherTopicWaitForTheLostRecordsOfTheOldOne`.

**Fix.** A change is reached only when every partition that it names is, whatever the task reads. The status names the topics that the old settings must read.
A topic that has been deleted is empty, so it holds nothing up. The mistake was to ask a question about the sink of one task's settings.

**Cost.** After a loss, a task may ask Kafka about a topic that it no longer reads, and fails if it has no right to. A record's path is unchanged.

**What remains,** read and not run. The leave that gives all the lost records to the present settings reaches only the topics that those read.
