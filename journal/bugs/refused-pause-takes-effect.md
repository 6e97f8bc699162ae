# A refused `pause` took effect

**Found by** an independent tester. In mid-deploy, `pause` of a new handler got 404, and yet 23 of 30 calls later got 500.

**Cause.** `Pausing` gave any one shard's refusal as the whole answer.

**Fix.** The answer is a refusal only if every shard refused. Otherwise it is 503, which means an unknown outcome, and says what to do.

**Test.** `PausingTest.aPauseIsRefusedOnlyIfNoShardCanHaveTakenIt`, and the check.
