# A rewind to a "safe" offset that has left the topic skips the lost records

**Found by** an independent tester, on a real node with a real broker and worker.

**Harm.** Lost records that are still in the topic are never applied, later ones pass them, and nobody is asked for `skald.allow.loss`.

**Promise.** `docs/kafka.md`: "a partition goes on only from an offset that all shards have", and "The lost records are applied again, in order."

**Trigger.** A sink has `auto.offset.reset=latest`. After a restore the operator sets the offset that the status gives, which the topic no longer has.
The status gives 0 for any partition with no mark, and an old topic seldom has that.

**Seen.** In 2 of 2 runs the wallet had "d" of "abcd", though b and c were in the topic. With the topic whole it had all four. 0.6.0 was not run. By reading, it admits any offset that was set.

**Cause,** read. `Admission.isAt` judges the first position that Connect reports, which is the committed offset. The consumer finds it out of range only at its first fetch, after the partition is admitted, and jumps to the end.
So [deleted-offsets-skip-lost-records](deleted-offsets-skip-lost-records.md) has another way in.

**Siblings,** read. With `earliest` it jumps to the topic's start, and the lost records that have left the topic are given up without leave.

**Test.** `checks/finds/trimmed-rewind-skips-records`.

**Fix.** The sink [asks the broker](../sink-rewinds.md#asking-kafka) where the topic begins. An offset before that is refused, even with leave. If the marks end before it, the status says that records may be lost for good, and asks for leave.

**Cost.** A few requests to the broker for each partition, after a loss.

**Test.** `LossTest.lostRecordsThatHaveLeftTheTopicAreGivenUpOnlyWithLeave`, for both siblings.
