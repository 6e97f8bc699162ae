# A wide tree gets other sagas' starts refused

**Found by** an independent tester (a model), on real nodes. [A shared window](../child-sagas.md#wide-steps-share-a-window) had mended most of it, but the check still failed on crowded cores.

**Harm.** While a tree of 100,000 sagas ran on three nodes that shared two cores, over a tenth of 20 single starts a second were refused.

**Cause** (confirmed in the simulation). The window is 256 children a shard, whatever they cost. Those nodes ran 2,000 a second, so nine shards' windows held a second of work. Admission refuses starts once queues hold over 50 ms.

**Open.** One fix was built (636c37bea and d3967fb5d), and reverted because it [got sound sagas undone](narrow-window-undoes-tree.md). While the host had no room, the window narrowed towards 16. A step kept the whole window unless it was on course to end in half of its time. `CostlyWorkTest` expects the failure.

| | before | after |
| --- | --- | --- |
| The check, on two cores: starts refused | over 10%, in one run | 7%, 4%, 7% |
| The tree's time, s | 51 | 67, 53, 40 |
| `CostlyWorkTest`, with children of 5 ms: checkouts refused from the third second on | 95% | none |

The machine's other cores were overloaded, so the times say little. Those runs narrowed the window only while the host was congested. After other changes, that refused 16% of the checkouts in `CostlyWorkTest`. We suppose that the queue stood on another host, while the parent's was only busy. 

**What that fix left.** In the one run in which we timed them, all the refusals came in the first 5 s. The nodes were cold, and the first wide steps of a shard each take a share that is right only for those that have come so far. Beginning every step narrow would mend that, but a step of 100 slow children would then need three round trips in place of one. We did not build it.

**A smaller window** was tried next, with 64 places for 256. The machine was crowded, and the runs did not alternate.

| cores | places | the tree's time, s | starts refused | of those, in the first 10 s |
| --- | --- | --- | --- | --- |
| 4 | 256 | 38, 34 | 44, 36 | all |
| 4 | 64 | 71, 63 | 29, 37 | all |
| 2 | 256 | 64 | 184, or 14% | 109 |
| 2 | 64 | 97 | 89, or 5% | 78 |

The check passes more easily only because the tree takes longer, so we kept 256. Most refusals come while the nodes are cold, whatever the window.
The rest come as the tree finishes, when single sagas' steps wait in the same lane as the children's. We expect that a fix needs a lane and a class of work for wide steps, which is a change of format.

The check is no longer among those that CI draws, since it shows an open bug or not by the CPU that is spare. The expected failure in `CostlyWorkTest` always runs.
