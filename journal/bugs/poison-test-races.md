# `PoisonTest` needed a stall to end before an election

**Found by** us, repeating the node's tests with three copies on two cores. `badHandlersAreQuarantinedWhereTheyFirstRunAndStopNoNode` failed in 6 of 13 runs. The case of
`System.exit` failed in 3 of 8 when it ran by itself like that.

**Cause.** Both asserted that a bad handler runs on just one of three real nodes. The watchdog acts after about 600 ms, and a leader that has heard nothing for 800 ms steps down, so
a delay of a fifth of a second brings an election. The next leader then runs the stored event too, as the manual says it may on a starved machine. In the case of `System.exit`
the second node ended as well, and the test waited for a quorum. The slow handler slept for a fixed 1.2 s, which a starved watchdog need not notice, and which left it only 0.8 s to return in.

**Fix.** The test was wrong, and the product is unchanged.

- The real nodes' counts are bounded by the terms that have passed. With no election they are exactly what they were.
- The slow handler returns 100 ms after it has been abandoned.
- `System.exit` is tried on a lone node, which is then started again and must have the quarantine.
- `HungHandlerTest` shows in virtual time what the real nodes no longer can: a hang alone brings no election, and a node that retires meanwhile saves the quarantine before it hands over.
  All of its cases fail if the simulated watchdog takes 900 ms.

**What failed.** We suspected that the hand-over overtakes the quarantine, but the logs showed an election each time. The first repair kept the fixed sleep, and once the late retry never came,
probably because a thread of low priority woke too late. It also read the term from the cluster's view, which leaves out nodes that answer slowly.

**Not shown.** A lone node does not wait for the quarantine to commit before it stops. If another batch is under way just then, it might stop first, and
[die again](handler-ends-process.md) before the work is made to wait. We did not try that under load.

In the same search, `PackagedJarIT` turned out to start its node on a port that the kernel could hand to another test meanwhile. It never failed, and now takes one below that range.
