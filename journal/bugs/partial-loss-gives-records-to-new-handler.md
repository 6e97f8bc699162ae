# After `assume-lost`, records from before a change of handler return under the new one

**Found by** an independent tester, on six real nodes with a real broker and worker.

**Harm.** A lost payment of 50 pence came back as 50 pounds. No status mentioned the change.

**Promise.** `docs/kafka.md`: "No record from before the change is applied again, even if you rewind the sink", and after a loss the status asks for the old settings if "the settings have changed".

**Trigger.** A sink's handler is changed. `assume-lost` then loses records from before the change, on any shard but the first. The operator sets the offset that the status calls safe.

**Seen.** In 2 of 2 runs a wallet that had 251 pence had 5,201 after the replay. When only records from after the change were lost, it had 251. 0.6.0 was not run.

**Cause,** read. `SettingsChange.requireLostRecords` compares the leave's offsets with each partition's highest mark on any shard. One sound shard therefore hides that another is behind the change, though `Loss.prove` rewinds to the lowest mark.
The first shard still has the note of the new settings. A change of handlers leaves no floor, since an object knows a record again under any handler, but this object has lost that record.

**Siblings,** read. A change and its reversal are judged by the same highest mark, even if the first shard has lost both. See also [a change of object](partial-loss-repeats-changed-sink.md).

**Test.** `checks/finds/partial-loss-gives-records-to-new-handler`.

**Fix.** [Every change ends its old settings' records](../sink-changes.md), even one of handlers alone. After a loss, a change counts as reached only by the marks that all shards have. A change and its reversal are both in the list.

`LossTest.whatOneShardLosesFromBeforeAChangeReturnsUnderTheOldSettings` shows it.
