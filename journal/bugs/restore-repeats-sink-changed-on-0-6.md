# After a restore, the status sends a sink back past a change that was made on 0.6.0

**Found by** an independent tester, on a real node with a real broker and worker.

**Harm.** Every record from before the change that the topic still has is applied a second time, to the new object.

**Promise.** `docs/kafka.md`: each record is applied "once in effect", and "a rewind passes over those from before the change". The status calls the offset safe.

**Trigger.** A sink's object is changed on 0.6.0, and the cluster is then backed up. Cluster and plugin are upgraded, and that backup is restored. The operator follows the manual's three steps.

**Seen.** In 2 of 2 runs the status called offset 0 safe, and asked for no leave. The account ended with "bac" of "bc", while the wallet kept "a". No task failed. With no record before the change, the result was right.

**Cause,** read. A change on 0.6.0 left no floor, and its manual said never to rewind past one. A backup of 0.6.0 has no marks, so `Loss.Proof.safe` gives 0.
The sink still has the `skald.allow.change` of 0.6.0, which shows that there was a change, but `Changes.parse` takes it for no changes.

**Siblings,** read. A plain rewind repeats those records too, and the manual no longer forbids it. If the backup is from before such a change, the status says that the old settings stop "where you changed it", but they have no ceiling.

**Test.** `checks/finds/restore-repeats-sink-changed-on-0-6`, and `LossTest.noOffsetIsSafeThatMayLieBeforeAChangeWithNoOffsets`.

**Fix.** A leave of the old form shows that there was a change, but not where. While a sink has one, a partition goes on after a loss only by marks with no gap, or with the operator's leave.
Otherwise the status calls no offset safe, and asks for one between the change and the first lost record. Nor does it promise that the old settings will stop at such a change.

**Cost.** Such a sink needs `skald.allow.loss` after most losses. A record's path is unchanged.

**Not chosen.** A floor could be set where the upgraded sink first runs. But a backup of 0.6.0 lacks it, and it would pass over records that were lost between that backup and the upgrade.

**What remains.** Nothing stored the change's offsets, so a plain rewind still passes it. The manual forbids that again, and `LossTest` shows it as an open bug.
A later change replaces the old leave, so a restore to before that later change gets no warning of the first.
