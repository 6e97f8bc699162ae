# The status's way to give a sink's new settings "all the records" skips the lost ones

**Found by** an independent tester, on a real node with a real broker and worker.

**Harm.** No record of the lost time is applied again, under either settings, and the task runs on.

**Promise.** `docs/kafka.md`: after a restore "the sink fails until you rewind it". The status: "If these settings are to have all the records instead, remove that setting and set skald.allow.loss to …".

**Trigger.** A sink is changed after a backup, and the cluster is restored. The operator takes that way, and then sets the `skald.allow.change` that the next status asks for.

**Seen.** In 2 of 2 runs the two objects had 1001 of 1111, with every offset committed. No status named an offset or a rewind. With a rewind that nothing had asked for, they had 1111.

**Cause,** read. `SettingsChange.requireLostRecords` uses `skald.allow.loss` as the leave to give lost records to the new settings. `Loss.admit` takes the same value as the leave to give them up, so it admits each partition at its committed offset and never gives its advice.
That status came with [the fix for a lost change](restore-crosses-sink-change.md). The earlier build was not run, but that report shows that it asked for a rewind here.

**Siblings,** read. The same status is given for any change after a loss while some marked partition has not been admitted, as when its topic has since left the sink.

**Test.** `checks/finds/sink-status-advice-skips-lost-records`.

**Fix.** The two leaves are now different values of `skald.allow.loss`. The one that this status offers lets any settings have the lost records, and gives up none, so `Loss.admit` goes on to ask for its rewind.
It costs nothing on a record's path. `LossTest.settingsThatAreToHaveAllTheLostRecordsStillNeedTheRewind` follows the statuses to the end.
