# Warming up by the load

## The problem

A node of two cores that came back with an empty disk was healthy after 27 s, where 0.5.0's was after 4. The load was only 500 checkouts and 1,000 events a second.
One threshold decided two things: whether a node trains before it leads, and whether it fails `/health` meanwhile. [Lowering it for small hosts](leading-under-load.md#cold-code) was right for the first, and wrong for the second.
Operators and their scripts wait for health before they touch the next node, so each later fault came late, and two of them met.

## The rule

The training is as long as the load calls for, and clients come much sooner than shards (`TrainingNeed`).

| | before | now |
| --- | --- | --- |
| It takes clients | when the training ends | at once under 2 MB of log a second, and otherwise after a second's worth of the excess |
| It leads | when the compilers are quiet, or after 15 s, and up to 5 s more | also after 40 s worth of its load, divided by its cores |
| It trains though it has not caught up | after 10 s | after 60 s |
| A second node is lost, and the one leader can't keep up | It went on training. | It claims its shards cold. |

| `bad-disks` on nodes of two cores, on a crowded machine, one run each | healthy after an empty disk; an old one, s | longest gap, s |
| --- | --- | --- |
| Before | 27.3; 24.3 | 15.4 |
| 0.5.0 | 4.1; 4.4 | 9.7 |
| Clients wait above 0.5 MB a second for each core | 8.4; 9.3 | 6.6 |

That last row asked for only 340 requests. But the training's node takes up to 3 s to start, so any wait is a long one, and the threshold is now 0.5.0's on any number of cores.
A first sample of the load can hold the end of the node's backlog, so a second is taken half a second later.

## Mixes of troubles

These are single runs on three nodes of four cores, with a second such cluster beside them on an otherwise quiet machine. Every audit passed.

| mix | 0.5.0 | now |
| --- | --- | --- |
| A restart, an empty disk, a restart and an old disk in 33 s, at 5,000 checkouts and 5,000 events a second: healthy after, s | 12.0, 14.9, 11.8, 17.8 | 8.4, 8.9, 8.5, 11.4 |
| The p99 from 2 s after each fault was due, ms | 70, 876, 1,128, 1,078, as its disk faults came 5 s late | 71, 78, 66, 77 |
| One host is slow while the others restart in turn, at 5,000 and 10,000: the worst second's p99, and the 429s | 7 s; 13,268 | 1 s; 5,512 |
| A host limps, dies and returns, at 10,000 and 20,000: the p99 in each stage, ms | 65, 50, 94 | 74, 43, 158, while the machine's host was contended. The other cluster slowed in the same seconds. |
| Each node restarts, 8 s apart, at 10,000 and 10,000 | Not run | A p99 of up to 6 s for 6 s, when the one warm node stopped |
| All die for 3 s, at 5,000 and 20,000: the gap, s, and the p99 from 10 s after the start, ms | 6.5; 33 | 7.6 and 6.9; 273 and 327 |

**That last row may be a regression,** and we did not find a cause. Its 429s were 480,000 against 120,000. But on crowded nodes of two cores, in two pairs of runs, 0.5.0 was the worse both times.
Of the gap, 3 s are the outage, 1.8 the start, 1.1 the elections with the log's replay, and the rest a cold leader's queue.

A death at 25,000 checkouts a second, and one under 15,000 with a million reminders, ran side by side and both fell 10 s behind. Their drivers had four cores each and were saturated, so they show nothing.

## The last runs

`restart-at-peak` then ran alone on a quiet machine, once on each build.

| | p99 before the death, ms | from 5 s after it | with the return | 429s |
| --- | --- | --- | --- | --- |
| 0.5.0 | 39 to 60 | 150 | 251 | 25,000 |
| f68d1fff | 48 to 63 | 7,680 | 3,396 | 209,000 |

**This looked like a regression.** The survivors were 5 to 7 s behind before the dead node was started, so its warming up is not the cause. No node was found slow.
One shard changed hands for congestion 3 s after the death, which 0.5.0 never does, and that is the first thing to take out. But the earlier, saturated run fell behind with no such hand-over. Two nodes have almost no room at this rate, so a few percent more CPU for a checkout would also explain it.

We then ran it beside other work, which had 14 of the machine's other cores. The first two runs below shared two nodes' cores too. The short form kills the node for 13 s and leaves out its return.

| p99 from 5 s after the death, ms | 0.5.0 | 1b0c6bab, before these changes | b56eb653 |
| --- | --- | --- | --- |
| The whole workload | | 80 | 157; 7,123 |
| The short form | 5,423; 297 | 662 | 6,480; 1,208; 5,870 |
| CPU-µs a checkout in those short runs | 288; 263 | 284 | 313; 283; 305 |

**It is a cliff, and every build falls off it.** In a sampled run of each later build, the survivor that led five of the nine shards had a loop 92 to 99% busy, and queueing, for the whole absence. Five shards on three loops put two on one.
No call waited for its pace, and no shard changed hands, so both of our guesses about those were wrong. The p99 follows the CPU that a checkout cost in that run, which is mostly the machine's state: under 285 µs it was 1.2 s or less, and above that over 5 s.
In its bad run, 0.5.0 left the other survivor with six shards. But this release costs 5 to 9% more CPU than 0.5.0, so it reaches the edge sooner, and **that is a regression.** These runs are too few to say whether the last changes added to it.
The mend is to win that CPU back, or to found with a number of shards that two survivors' loops share evenly. Neither was tried.

Three benchmarks ran side by side on nodes of two cores, while the machine's host kept its cores waiting for 327 s in all. `return` and `nine-oclock` [missed their targets](measurements-0.6.0.md#bad-days) widely, and broke no promise.
In `copy`, a join took 106 s, and a rebuild ended 73 s after the death. We stopped it during its audit, so it has no waits. `backlog` and `upkeep` were not run.
