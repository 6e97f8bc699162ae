# A retry whose leader died half-way was never finished

**Found by** an independent tester, by reading. An operator's retry of much stalled work takes several batches. If its leader died between them, every copy with its key got 503 for the whole retention,
and the rest of the work stayed stalled.

**Cause.** The first batch stored "unfinished" under the key, so that a copy would grant no second attempt. Only the leader knew how far it had got.

**Fix.** Each batch stores its place and counts with that answer, and a copy that finds no pass under way goes on from there.

**Cost.** One small write for each batch. The calls that the first leader passed over are counted in `moreNotSent`, but not named. Messages that 0.2.0 refused are gone through again from the first that is
still listed, so one that is refused again may be delivered twice.

**Test.** `RepeatedCommandsTest.aCopyFinishesARetryWhoseLeaderDiedBetweenItsBatches`. Its first form passed without the fix: it waited for a call to be made before the crash, and none is made until the pass has ended.
