# A replay up to a change of converter makes dead letters of sound records, or never ends

**Found by** an independent tester, on a real node with a real broker and worker. [The design](../sink-rewinds.md#what-remains) foresaw the dead letters, but no test or known issue had them.

**Harm.** With `errors.tolerance=all`, a record from after the change becomes a dead letter, and is then applied. Whoever sends dead letters again pays it twice.
With `none`, which a schema registry needs, the lost records from before the change don't return.

**Promise.** `docs/kafka.md`: a dead letter is one "which no replay applies". After a restore "the sink stops where you changed it", and "the lost records are applied again".

**Trigger.** After a backup, producers change their format and the sink's converter is changed to suit. The cluster is restored, and the operator follows the manual.

**Seen.** With `all`, in 2 of 2 runs, the wallet had "abc" and "c" was a dead letter. With no record after the change, there was none.
With `none`, in one run, the wallet stayed at "a". The old settings failed at "c" before they had applied "b", and again after a restart. The new ones were refused until the old had finished. 0.6.0 was not run.

**Cause,** read, and the task's trace agrees. The ceiling is enforced in `Pipeline.read`, after Connect has converted a whole poll. Nothing keeps the consumer from reading past it.

**Siblings,** read. A transform that fails should do the same. So should the new converter, at records below its floor, when a sink is rewound across a change.

**Test.** `checks/finds/replay-makes-false-dead-letters`, and the same with `TOLERANCE=none`.

**Fix.** In a replay up to a change, [each poll ends at the ceiling](../sink-changes.md#keeping-converters-from-other-settings-records) before Connect converts it. A partition that starts below its floor is moved to it, which mends the sibling. A sink that is not replaying keeps Connect's own consumer.

`ConnectorsIT.inAReplayNoConverterSeesARecordFromAfterItsChange` shows it. The last record before a ceiling may have been compacted away, so a record past the ceiling also ends the replay.
