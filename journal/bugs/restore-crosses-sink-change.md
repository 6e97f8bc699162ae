# After a restore, records from before a sink's change run under its new settings

**Found by** an independent tester, on a real node with a real broker and worker.

**Harm.** The lost records never return to their objects, and take effect on others. Nothing is said.

**Promise.** `docs/kafka.md`: "No record from before the change is applied again, even if you rewind the sink", and "The lost records are applied again, in order."

**Trigger.** A sink is changed by the manual's steps, and the cluster is restored from a backup that is older than the change. The operator sets the offset that the status calls safe.

**Seen.** In 2 of 2 runs the wallet had "a" of "ab", and the account "bc" of "c". With a backup from after the change, both were right. 0.6.0 was not run. Its manual both forbade and required that rewind.

**Cause,** read. The restore turns back the note of the settings, and the floors. The `skald.allow.change` that is still in the configuration matches again, so `SettingsChange.admit` grants the change anew, with a floor at the backup's place.
The leave names neither the history nor the offsets that it was given for.

**Siblings,** read.

- If the sink was busy at the backup, the change is refused instead. The status then says to run the earlier settings, which can't be stopped at the change and so get the later records.
- If `assume-lost` loses records from before a change and keeps the floor, no rewind is accepted, since `judge` starts from the floor. `skald.allow.loss` is the only way on, and gives those records up.

**Test.** `checks/finds/restore-crosses-sink-change`.

**Fix.** The leave [names the offsets of its change](../sink-rewinds.md#a-change-in-the-time-that-was-lost). After a loss no change is granted until the old settings have caught up to them, and the old settings stop there. The second sibling remains: it stalls, and loses nothing unasked.

**Cost.** The leave grows by about 20 characters for each partition.

**Tests.** `LossTest.lostRecordsFromBeforeAChangeReturnUnderTheSettingsOfTheirTime` and `aChangeAndItsReversalAreNotLostUnseen`. `checks/finds/sink-recovers-by-the-manual` follows the steps to their end.

**Later.** [One list of all changes](../sink-changes.md) replaced this fix.
