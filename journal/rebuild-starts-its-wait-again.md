# The wait for a rebuild began again with each new directory

**Found by** an independent tester, twice. Rebuilding the first shard moved the directory, and the dead node's other replicas waited another `rebuildAfter`. And a late handler in the first shard restarts its leader's memory, so one every few minutes put off every rebuild for good.

**Cause.** Silence was counted from the directory's own start.

**Fix.** Leaders now [report how long a follower has been silent](cut-off-replica-never-rebuilt.md), and their counts outlive the directory. A directory that has heard nothing of a node takes the longest. It calls no node dead in its first 3.5 s, in which a live one reports. A stored row would have done too, at the price of writes for as long as any node is down.

**What remains.** If the directory and the leaders of all that node's shards change within one `rebuildAfter`, as in a restart of every node, the wait begins again.

**Test.** `HealingTest.aNewLeaderOfTheDirectoryDoesNotStartTheWaitForARebuildAgain`.

`aRestartOfEveryLiveNodeDoesNotStartTheWaitForARebuildAgain` shows what remains, and is expected to fail.
