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
