# After a restore, a sink's old settings take the records of a topic that was made again

**Found by** an independent tester, on a real node with a real broker and worker.

**Harm.** The new topic's first records, as many as the old topic had, go to the object of the old settings. Nothing is said.

**Promise.** `docs/kafka.md`: with the old settings put back, "the sink stops where you changed it".

**Trigger.** After a backup, the sink is stopped, its topic is deleted and made again, and its settings are changed. The cluster is restored, and the operator follows the statuses.

**Seen.** In 2 of 2 runs the wallet and the account had 3 and 500 before the restore, and 303 and 200 after the replay. With the topic kept, both were right.
The build from before [the fix for a lost change](restore-crosses-sink-change.md) was not run.

**Cause,** read. A leave has offsets and no time. `Loss.prove` sees that the mark is of another topic, and calls offset 0 safe. `Admission` still takes the old topic's offset from the leave as the new topic's ceiling.

**Siblings,** read.

- If the new topic is still shorter than the old one, the old settings never stop, and take new records too.
- The topic may as well be made again some time after the change.
- After a change of handlers alone, which leaves no floor, a shorter new topic makes `ChangeLeave.isAheadOf` true even with a backup from after both. The status then wrongly asks for the old settings.

**Test.** `checks/finds/old-sink-settings-take-remade-topic`.

**Fix.** A leave's offsets are used only if the restored mark still covers its records in the present topic, and the topic reaches those offsets. Otherwise the task stops before it takes a record, and offers to give all the lost records to settings that the operator chooses.
It costs two questions to the broker for each partition of a replay. A record from before the backup that is dated after its mark stops the replay too. `LossTest.oldSettingsTakeNoRecordOfATopicThatWasMadeAgain` shows the stop and the way on.

**Rejected,** by reasoning. With a time in the leave, the leave that a replay arrives at would never equal the one that was given.

**What remains.** If the backup has no mark beyond offset 0 of the partition, a new topic that has reached the leave's offset still passes for the old one. The last sibling's needless status is still given.

**Later.** [One list of all changes](../sink-changes.md) replaced this fix.
