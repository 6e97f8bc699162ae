# `skald found` founded a second cluster beside a living one

**Found by** an independent tester. The three founders were drained, and came back with empty volumes. `found` answered 200, a counter at 5 read as 0 through them, and both clusters were steady.

**Cause.** An empty founder knows only the founders, and nobody ever wrote to it first. `found` took three empty disks as proof that there was no cluster.

**Fix.** The directory sends its own place to every listed node that has missed a report, so drained founders simply rejoin ([oldest-node-cannot-rejoin](oldest-node-cannot-rejoin.md)).
When every founder looks empty, `found` waits 4 s and asks again. If the first three nodes have all been removed, the directory keeps calling on n1, since founding needs every founder.

**What can't be fixed.** If the living cluster is down or can't reach any founder, nothing on the nodes distinguishes this from a new cluster. The operator's folder [now does](found-again-after-total-loss.md).

**Cost.** Founding takes 4 s longer. The directory sends one small frame a second to each silent node.

**Test.** `HealingTest.foundersThatHaveLostTheirDisksAreFoundByAClusterThatHasLeftThem`. The wait itself is shown only by the tester's script.
