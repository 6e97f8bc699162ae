# Where the seconds go after a power cut

The gap was 11 to 25 s under load, and we looked for a livelock or a needless wait behind it. We found one storm, and mending it did not shorten the gap. [Cold nodes](../cold-nodes.md) later did.

## The protocol takes little

In the simulation, where computing is free, we timed nine writes in turn, one to each shard, from the last node's start. There were 20 seeds.

| | ms |
| --- | --- |
| All three lose power, and start together | 48 to 208 |
| The same, starting 4 s apart | 37 to 226 |
| One is dead for 10 s, and another restarts | 669 to 2,497 |

The last includes half a second's head start for a preferred leader that is dead, and the test client's pauses of up to a second after it tries the dead node. So the simulation can't show the long gaps, and they have no test.

## One gap on real processes

Three nodes of 4 GiB and the independent driver shared three cores of a busy machine. That is a quarter of what the targets assume, so these figures show the order of events and not their usual size.
At a two-hundredth of `power-cut.json`'s load, the gap was 35.6 s:

| seconds from the kill | what happens |
| --- | --- |
| 0 to 3 | The nodes are down. |
| 3 to 10 | They start. In another run's dumps, the main thread needed 2.0 CPU-s, got a quarter of a core, and waited for nothing but its loops' start. |
| 10 to 13 | They reach each other, and the first is healthy. Hundreds of connections already wait at each port. |
| 13 to 30, and to 40 on one node | Each port has 300 to 3,900 connections waiting to be accepted. A new one waits over 3 s, and the driver drops a probe after little over 1 s and dials again. |

No core is idle in the last part. In a like run, the loops of a node got 0.3 to 0.45 of a core between them, and waited for one about seven times as long. The compilers, the thread that touches the heap and the
rehearsal took most of the rest. Leaders seldom changed: in that run one stepped down. Every audit passed. At a twentieth of the load the cores were full before the fault, and the gap was 49 s.

## What we tried

| change | gap, in one run each |
| --- | --- |
| None | 35.6 s |
| [Waits for a core don't make a handler slow](crowded-cores-move-quick-handlers-aside.md) | 36.5 s |
| Also, the loop that has no shards accepts the connections | 47.2 s |

We guessed that accepting was the limit, since the first loop takes only a few connections in each of its long rounds. With that moved, the queues were as long, and there were 12,132 refusals against 927. We took it out again.
One node was dumped 14 times in each of the three runs, and its queue was always the longest.

**Not tried.** Dropping, unread, a request whose client has already gone. Holding back the touching of the heap and the rehearsal while a node has real load. Keeping side threads for the next turn.
We did not run `dead-then-restart.json` on real processes, nor 100 hosts.
