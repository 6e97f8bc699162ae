# After a restore, a sink's replay runs past the second of two changes

**Found by** an independent tester, on a real node with a real broker and worker.

**Harm.** Every record from after the second change goes to the object of the settings before it. The task keeps running, and says nothing.

**Promise.** `docs/kafka.md`: put the old settings back "with the `skald.allow.change` that you gave for leaving them", and "the sink stops where you changed it". [The design](../sink-rewinds.md) says that several lost changes are replayed in turn.

**Trigger.** A sink is changed twice after a backup, as by a change and its reversal, and the cluster is restored.

**Seen.** In 2 of 2 runs the wallet and the account had 1011 and 100 before the restore, and 11 and 1100 after the replay. With one change, both were right.
The build from before [the fix for one change](restore-crosses-sink-change.md) was not run. It stopped at no change.

**Cause,** read, and the statuses agree. The middle settings need two leaves at once, and there is one setting. `SettingsChange.requireLeave` takes only the leave for entering them, and `Admission.admitAfter` takes a ceiling only from the leave for leaving them.
Given the second, the status asks for the first. Given the first, the task starts at once with no ceiling.

**Siblings,** read. Any two changes do it, even of handlers alone. `LossTest.aChangeAndItsReversalAreNotLostUnseen` ends at the first refusal.

**Test.** `checks/finds/replay-passes-second-sink-change`.

**Fix.** The first task after a loss sees the leave of the last change, and `LostChanges` notes its digest. Until that change is made again, settings run only with a leave that says where they end. Otherwise the task stops and asks for one.
The sink also notes the leave that it is replaying up to. That lets the middle settings in, so the one setting is free to name their end.
It costs a few reads of notes when a task starts after a loss. `LossTest.settingsBetweenTwoLostChangesRunOnlyUpToTheSecond` tries the right leave and the wrong ones.

**Rejected,** by reasoning. A list of leaves in the setting would still run on in silence for an operator who gave only the first.

**What remains.** The sink never hears of the last change if the operator replaces its leave before any task has restarted.

**Later.** [One list of all changes](../sink-changes.md) replaced this fix.
