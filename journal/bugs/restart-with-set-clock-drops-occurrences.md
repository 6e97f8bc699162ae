# Restarting the node with the slow clock dropped every occurrence since another node died

**Found by** an independent tester. One clock was a minute slow and another node died. After 30 s the slow node was restarted with a right clock, and 46 occurrences gave 11 firings.

**Cause.** A new leader counted the outage from the time of the last batch. That is a time which two clocks have passed, so the slow one had held it at the other node's death, though the shard served throughout.

**Fix.** While the later clock is over 2 s ahead of that time, the leader stores it twice a second, and the next leader counts from there. The row is deleted when the clocks agree. It is new in format 3.

**On the way.** We first meant to store only a time that is certain. But when nothing shows which clock is wrong, a slow one loses occurrences just the same. Taking the later clock can only make an outage look
too short, and then missed occurrences fire one by one, and none is lost.

**Cost.** Two small commits a second for each shard that has two live replicas whose clocks disagree. If the wrong clock is fast, and nothing shows it, an outage that follows is not merged. In format 2 the loss remains.

**Tests.** `MendedClockTest.onlyTheOccurrencesOfTheRestartFireAsOne`, and `SchedulesTest.norDoesItLoseAnyIfTheLeaderChangesAsThatNodeReturns`.
