# A rewind after a restore applies a dead letter

**Found by** an independent tester (a model), with a real broker and Connect worker.

**Harm.** A fee is taken twice. It was refused for lack of money, became a dead letter, and was sent again by hand. After a restore and an exact rewind, the dead letter is applied too: the wallet had 70, and then 40, in 3 runs of 3.

**Cause** (read). Only the refusal that Skald stores makes a dead letter final, and the restore loses it. The sink never reads the topic of dead letters.

**Siblings** (read). `assume-lost` does the same, and so does a record that only a later build accepts.

**Fix.** Before a replay the sink [reads its dead-letter topic](../sink-rewinds.md#dead-letters). A record that a dead letter's headers name is refused in Skald again. One that only looks like a dead letter stops the sink, which names it.

**Cost.** After a loss, each task reads the dead-letter topic, and reads the replayed records twice if any dead letter could be among them.

**Tests.** `LossTest.aDeadLetterOfTheLostTimeStaysOneThroughEveryReplay`, for calls and starts, and `aDeadLetterThatNamesNoRecordStopsTheSinkAtItsLike`. `ConnectorsIT` has a real worker, as do `checks/finds/rewind-applies-dead-letters` and `sink-recovers-by-the-manual`.
