# The wait for a rebuild began again with each new directory

**Found by** an independent tester, twice. Rebuilding the first shard moved the directory, and the dead node's other replicas waited another `rebuildAfter`. And a late handler in the first shard restarts its leader's memory, so one every few minutes put off every rebuild for good.

**Cause.** Silence was counted from the directory's own start.

**Fix.** Leaders now [report how long a follower has been silent](cut-off-replica-never-rebuilt.md), and their counts outlive the directory. A directory that has heard nothing of a node takes the longest. It calls no node dead in its first 3.5 s, in which a live one reports.

**Second fix.** That left a restart of every live node, which forgets all those counts. In format 3 the directory now stores a missing node's silence each time that it has grown by a sixteenth of `rebuildAfter`.
It stores the length and not the date, so no clock matters, and a power cut of the whole cluster does not make dead nodes of those that boot slowly.

**Cost.** Up to 17 small writes for each outage of a node. A restart can still lose a sixteenth of the wait.

**Tests.** `HealingTest.aNewLeaderOfTheDirectoryDoesNotStartTheWaitForARebuildAgain` and `aRestartOfEveryLiveNodeDoesNotStartTheWaitForARebuildAgain`.
