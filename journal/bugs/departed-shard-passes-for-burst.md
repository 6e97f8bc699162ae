# A shard that had moved away passed for a burst

**Found by** `LateCallsTest`, which began to fail after a change elsewhere shifted its timing.

**Harm.** A host died while one service stalled, and the next service then got 938 calls in a second, where 300 is usual. The test allows 900.

**Cause.** A survivor took the dead host's shards, and handed some on within the second in which the stall ended. Their calls stayed in the node's count for that second. So a third of the shards got a burst's rate of 309, and twice that as their ceiling.

**Fix.** A shard that leaves takes its calls out of the count. That node's rate was then 114.

**A wrong guess.** We took the calls for refused clients that had come back from the other service. Counting each only once changed nothing.

**Test.** `LateCallsTest.ifAHostDiesMeanwhileTheNextGetsUnderThreeTimesItsRate`.
