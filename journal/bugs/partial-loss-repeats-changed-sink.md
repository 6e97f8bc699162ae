# After `assume-lost`, a changed sink's status has records applied under both settings

**Found by** an independent tester, on six real nodes with a real broker and worker.

**Harm.** Every record from after the change goes to the old object. On shards that lost nothing it thus takes effect twice, and on the others its new object never gets it.

**Promise.** `docs/kafka.md`: each record is applied "once in effect". After a loss, "the sink stops where you changed it. Then change it again."

**Trigger.** A sink's object is changed. `assume-lost` then takes the first shard back to before the change, while another shard keeps a record from after it. The operator follows each status.

**Seen.** In 2 of 2 runs both wallets ended with "abc" of "ab", and the accounts with "" and "c" of "c". No task had failed at the end. With no record after the change, all four were right. 0.6.0 was not run.

**Cause,** read, and the statuses agree. The old settings rightly stop at the change. `SettingsChange.raiseFloors` then refuses to make it again, since the sound shards' marks of applied calls are past it. Those marks name no settings, so the new settings' records pass for a backlog of the old ones.
Its status says to put the earlier settings back with no `skald.allow.change`, and to run them past those offsets. That is the only way on that it offers, and it does the harm.

**Siblings,** read. The leave to take all lost records goes through `raiseFloors` too. If the first shard is sound and another loses records from before the change, [they can only be given up](../sink-rewinds.md#what-remains), which the known issues don't say.
[A change of handlers](partial-loss-gives-records-to-new-handler.md) goes unseen in that case.

**Test.** `checks/finds/partial-loss-repeats-changed-sink`.

**Fix.** [A change is granted once](../sink-changes.md), and every shard stores it. A replay only asks whose turn it is, so the new settings' records are never taken for a backlog. The leave to take all lost records is refused if a shard still has records from after the change.
Records from before a change whose floor survived now return too. It costs a read of each shard when a task starts after a loss.

`LossTest.aChangeThatTheDirectoryHasLostIsFoundOnTheShards` shows it, with the leave removed as well.
