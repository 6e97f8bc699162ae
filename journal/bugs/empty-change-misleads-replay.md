# After two changes with no record between them, a replay's status gives records to the wrong settings

**Found by** an independent tester, on real nodes with a real broker and worker.

**Harm.** Lost records of the last settings go to the settings in the middle, which never had a record.

**Promise.** `docs/kafka.md`: "each record then belongs to the settings of its time". After a restore, "put in the next settings, and so on".

**Trigger.** After a backup, a sink is changed twice with no record between, as when the first change was a mistake. The backup is restored, and the operator follows each status.

**Seen.** In both runs that finished, the record from after the last change went to the other type of object. One was of this check, and one had three tasks and three changes. The check's control has not been run.

**Cause,** read, and the statuses agree. At the ceiling the status says "make that change again". The middle settings have nothing to replay, so `changesDone` counts both changes as done.
`SettingsChange.objectionTo` then takes the middle settings for a new change, and says "If the change is meant, set skald.allow.change", though lost records have yet to be applied again.

**Siblings,** read. Any wrong settings get that offer during the last stretch of a replay.

**Test.** `checks/finds/empty-change-misleads-replay`, and `LossTest.settingsThatNeverHadARecordAreOfferedNoneInAReplay`.

**Fix.** Until the marks have passed the records that may be lost, settings that the list already names are offered no new change. The status asks for those from after the last change.

**Cost.** To go back to earlier settings on purpose during a replay, the operator first gives the leave that the status offers. A record's path is unchanged.

**What remains,** read and not run. Settings that the sink never had are still offered a change during the last stretch, since no status asks for those.
