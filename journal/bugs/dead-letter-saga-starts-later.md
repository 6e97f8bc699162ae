# A saga's dead letter started it after a deploy

**Found by** an independent tester. An order with a field that the build lacked became a dead letter. After a crash and a deploy, the replay debited its wallet.

**Cause.** Skald stored nothing of an invalid start.

**Fix.** From format 5 the sink's starts carry the record's key. On its last chance, an invalid one is refused under that key (`KeyedStarts`), as a call is. Refusing by the id or by the body would have barred the mended or resent record too. Committing the offset sooner would only have narrowed the gap.

**Cost.** One more look-up for each of the sink's starts, and none for other starts.

**Test.** `PipelineTest.aSagasDeadLetterIsNotStartedByAReplayAndLeavesItsIdFree`.
