# A source that crashes with the cluster misses the loss of what it wrote

**Found by** an independent tester, on real nodes with a real broker and worker.

**Harm.** The topic keeps a change that the cluster has lost, and a later change gets the same `number`. The source runs on, so nobody is told to export again. A consumer that drops repeats by their number, as it must after a crash, keeps the lost change and drops the true one.

**Promise.** `docs/finding.md`: a cursor gets 410 when it "has read what a restore lost". `docs/restore.md`, of `assume-lost`: "Cursors that read lost entries get 410." `docs/kafka.md` says only that a crash "repeats some".

**Trigger.** Rare. One node is down, and a deposit is made and written to Kafka. The worker, which has no exactly-once support, then dies with the other two nodes, as in a power cut. One disk is lost, and `assume-lost` loses the deposit. The loss must begin after Connect last saved the offset, which by default it does every 60 s.

**Seen.** The wallet had 8, and the topic had deposits of 1, 500 and 7, the last two both numbered 2, in 2 runs of 2. With the offset saved before the crash, the task failed with 410 (one run).

**Cause,** read. The new task resumes from the saved cursor, which is from before the loss, so `ChangeFeed.check` rightly passes it. Nothing tells `SkaldSourceTask` that an earlier task may have written beyond that cursor in another history. A restore is safe, since it ends every cursor.

**Siblings,** read. `skald follow` can print entries and crash before it saves its cursors.

**Test.** `checks/finds/source-crash-hides-lost-changes`.

**Fix.** A cursor carries its shard's era, which grows whenever that shard may have lost commits. A page says `afterLoss` if its cursor's era has passed. A task fails at such a page unless it has transactions, or had already caught up on that cursor, and so had read all that any earlier task wrote. `skald follow` prints a warning, since it can't tell whether its last run crashed.

We first meant to save the cluster's history with the offset. But a source's token can't ask for it, a task would have had to poll for it, and a loss on any shard would have stopped every source.

**Cost.** Two bytes in a cursor, from format 7. Without exactly-once support, a source that was stopped or behind at `assume-lost` needs a new export even if its topic is right.

**Tests.** `FeedAfterLossTest`, and `SkaldSourceTaskTest.aLossFailsATaskThatCannotKnowWhatTheLastOneWrote`.
