# An old topic's mark hides what a restore lost of the new one

**Found by** an independent tester, on a real node with a real broker and worker.

**Harm.** Records whose offsets are committed are lost, later ones pass them, and the restarted task runs on in silence.

**Promise.** `docs/kafka.md`: after a restore "a partition goes on only from an offset that all shards have", and "The lost records are applied again, in order."

**Trigger.** After a backup, a sink's topic is deleted and made again. The cluster is restored before the new topic is longer than the old one was.
The manual asks for a new name after that only under "Changing a sink", and the sink runs well without one.

**Seen.** In 2 of 2 runs the wallet had "abcf" of "abcdef", and no rewind was asked for. With the topic left alone it had all six.
**It is a regression:** in one run on 0.6.0 the task stayed stopped, and asked for a rewind.

**Cause,** read. A settled mark is an offset under the partition's name, with no time or topic id. `Admission.judge` takes the old topic's 3 as proof for the new topic's 2.

**Siblings.** [A rewind after the backup](restore-hides-lost-backfill.md). By reading, so does a sink that moves to another Kafka cluster with the same topics.

**Test.** `checks/finds/restore-hides-remade-topics-loss`.

**Tried first.** The task stopped after every loss until an offset had been set, and its status warned of this case. The offset that it called safe was still too high.

**Fix.** A mark [covers no record that is dated after it](../sink-rewinds.md#what-a-mark-proves), as a floor already did not. The sink asks the broker for the first such record.

**Cost.** A few requests to the broker for each partition, after a loss.

**Test.** `LossTest.aMarkProvesNothingOfATopicThatWasMadeAgain`.
