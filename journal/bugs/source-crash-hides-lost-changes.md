# A source that crashes with the cluster misses the loss of what it wrote

**Found by** an independent tester, on real nodes with a real broker and worker.

**Harm.** The topic keeps a change that the cluster has lost, and a later change gets the same `number`. The source runs on, so nobody is told to export again. A consumer that drops repeats by their number, as it must after a crash, keeps the lost change and drops the true one.

**Promise.** `docs/finding.md`: a cursor gets 410 when it "has read what a restore lost". `docs/restore.md`, of `assume-lost`: "Cursors that read lost entries get 410." `docs/kafka.md` says only that a crash "repeats some".

**Trigger.** Rare. One node is down, and a deposit is made and written to Kafka. The worker, which has no exactly-once support, then dies with the other two nodes, as in a power cut. One disk is lost, and `assume-lost` loses the deposit. The loss must begin after Connect last saved the offset, which by default it does every 60 s.

**Seen.** The wallet had 8, and the topic had deposits of 1, 500 and 7, the last two both numbered 2, in 2 runs of 2. With the offset saved before the crash, the task failed with 410 (one run).

**Cause,** read. The new task resumes from the saved cursor, which is from before the loss, so `ChangeFeed.check` rightly passes it. Nothing tells `SkaldSourceTask` that an earlier task may have written beyond that cursor in another history. A restore is safe, since it ends every cursor.

**Siblings,** read. `skald follow` can print entries and crash before it saves its cursors.

**Test.** `checks/finds/source-crash-hides-lost-changes`.

**Open.**
