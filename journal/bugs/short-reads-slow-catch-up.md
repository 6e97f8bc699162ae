# A follower caught up at one entry for each read

**Found by** `StormTest`, where 21 of 12,000 storms of three were not level in 15 s. We had blamed the test's slow disk for all such seeds, and had given larger groups 30 s.

**How it showed.** We replaced the 30 s with a check that the disk really was at work. In seed 2,428 a follower with a quick disk was idle, and gained 34 entries a second from an idle leader.

**Cause.** A follower is owed some bytes of the log at each tick, and what a read in progress leaves is carried over. The test's log ends its reads early, as `Log.read` allows. So a small remainder was never used up, and limited every later read. By reading, the real log fills a read unless it reaches the end, so it should not have met this.

**Fix.** A read uses up all that it asked for. That mended 16 of the 22 slow seeds that we replayed.

**The other six** do have a 20 ms disk that saves a checkpoint at every entry, and take up to 23 s. The storm now gives every group 15 s. Only such a disk may go on after that, and only while it saves a checkpoint in every 0.3 s.

**Cost.** None.

**Test.** `CatchUpTest.aLogThatEndsItsReadsEarlyIsStillReadInLargePieces`.
