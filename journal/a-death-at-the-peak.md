# A death at the peak

## The problem

One node of three dies under 25,000 checkouts a second, and starts again 10 s later. From 5 s after the death the p99 should be 100 ms. It was 425 to 2,398 ms, and up to 11 s on a crowded machine.
[We had blamed](warming-up-by-load.md#the-last-runs) the loops that then lead two shards. That was half of it.

Nodes had 4 cores. *Crowded* runs had 18 cores to themselves, but shared their disk and caches with compilers and tests on 14 more. *Quiet* runs had a machine of their own, whose host had other tenants.
Each thread's time is from the kernel, second by second. **Each figure is one run,** unless it says otherwise.

## Where the time goes

The survivor that leads five shards, in percent of a core. A loop has its running time and, after the stroke, its wait for a core. The death is at second 8.

| before (84efea080, crowded) | p99, ms | loops with two shards | with one | clients' loop | log | stores | C1 | C2 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Second 6 | 59 | | 63/4, 65/4, 65/5 | 43/15 | 19 | 0 | 1 | 8 |
| 8 | 11,346 | 65/15, 50/20 | 47/19 | 53/15 | 13 | 13 | 24 | 39 |
| 9 | 11,174 | 74/20, 53/22 | 59/14 | 72/20 | 15 | 3 | 5 | 76 |
| 12 | 10,600 | 83/13, 61/14 | 59/16 | 77/18 | 16 | 13 | 4 | 19 |
| 16 | 11,887 | 89/9, 90/10 | 56/21 | 82/18 | 17 | 20 | 4 | 21 |

| after (quiet; means over those seconds) | p99 of each second, ms | loops with two shards | with one | clients' loop | log | stores | C1 | C2 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seconds 8 to 10 | 2,128; 1,097; 89 | 85/6, 83/6 | 60/26 | 62/26 | 18 | 22 | 9 | 29 |
| 13 to 17 | 37 to 59 | 89/1, 87/1 | 72/9 | 47/21 | 23 | 16 | 1 | 7 |
| 30 to 49, as the node takes its shards back | 33 to 52, but 249 and 208 at its first | 80/1, 83/1 | 74/4 | 43/17 | 21 | 14 | 0 | 4 |

The two tables are from different machines, so only the options below compare builds.

**The limit.** At the highest rate a checkout takes about 215 CPU-µs on three nodes. So 25,000 a second need 5.4 of the survivors' 8 cores, and could clear a gap of 0.3 s in 0.6 s. The phases are these:

| phase | when it ends | what the time goes on |
| --- | --- | --- |
| Every shard serves again | 0.3 to 1.0 s after the death | An election waits 0.11 s or more. Starting the new leaders took a node about 0.1 CPU-s. We did not trace the rest. |
| The code is compiled again | 2 to 4 s | Each survivor discards about 60 compiled methods in the first second. C2 needs 1.5 to 2.5 CPU-s for them, and takes it beside the loops. |
| The backlog has gone | 4 to 8 s, or never | Two shards keep a loop 85% busy, so a stall takes six times its length to make up. |

**Why the last were last.** They were refused several times, and told to stay away a second or more each time. And once the driver's connections are crowded it polls, which fills the clients' loop. A cluster that gets that far stays there.

So two shards on a loop are no trouble in themselves: with no backlog the p99 was 42 to 90 ms. The trouble is a stall that meets so little room.

## Designs for even loops

| design | verdict |
| --- | --- |
| Move replicas between loops, or choose leaders by their loops | Not built. Nine leaders on six loops leave three loops with two, wherever they are put. They already were so placed. |
| A loop for each leader, and the kernel shares the cores | Not built. [Five loops on four cores](calls-from-client-loops.md#which-loop-calls) had doubled the wait for a core. |
| 18 shards | Even, at 80 to 88% each, and no better: a p99 of 484 ms against 535. A checkout cost 343 CPU-µs against 315, since batches are half the size. It would also do nothing for a hot shard. |
| **Move the work that belongs to no loop** | Chosen. It needs no knowledge of shards, so it holds for any number and any sizes, and in clusters that exist. |

Two kinds of work can move.

- **Outside calls** on HTTP/1.1 are about a sixth of a shard's loop. A loop with under 30% of room passes them to the loop with most, in proportion to the difference. Loops of 89, 92 and 59% became 81, 76 and 68. By itself that did nothing for the p99 that we could tell from noise.
- **Stores and C2** ran wherever the kernel put them, and a full loop waited for its core 5 to 15% of the time. They now keep to the cores of the lighter loops, and a full one waits 1 to 3%. With both, the p99 was 163 ms against 535.

We first chose the lighter loops by their running time. But a loop that shares its core runs less, and so would stay the lightest however far behind it fell. `LightLoops` goes by turns, and lets those threads use any core again once no light loop keeps up.

## Code that is thrown away

C2 leaves out what the profile has never seen. A death brings much of that at once: elections, members that are left out, long queues, refusals and repeated calls. The return brings large frames, which Netty's compiled writes had never met.

| option | compiled methods that two survivors discarded in 4 s | result |
| --- | --- | --- |
| As it was | 148 | Under 100 ms from 4 to 8 s after the death. |
| No speculation (`PerMethodTrapLimit=0`) | Not counted | From 3 s after. But every checkout costs 7% more, for ever. |
| **The start-up cache is trained on a death under a crowd, and the core's classes are initialised at the start** | 87 | C2's work in the first 3 s fell by about a quarter. It costs a checkout nothing. |
| That, and one trap for each method (`PerMethodTrapLimit=1`) | 71 | Too small a gain for another flag. |

Training can't reach the rest. A fifth are in the classes that the JVM generates for each `switch` on types, of which the cache keeps no profile. Others are in the application's code.

## Where it stands

Every run was audited, and none broke a promise. *Stolen* is the time for which the machine's host kept its 32 cores waiting.

| build | machine | p99 from 5 s after the death; with the return, ms | 429s | verdict |
| --- | --- | --- | --- | --- |
| All of the above | Quiet, with nothing stolen | 57; 46 | 2,336 | Passed. |
| The same, with [two flags that we dropped](a-cold-rush.md) | Quiet, with 207 s stolen | 307; 120 | 16,486 | Too slow. |
| Before that training, with threads confined from outside, and cut short at 20 s | Crowded | 79 | 15,778 | Passed. |
| With it and one trap, cut short at 23 s | Crowded | 79 | 7,469 | Passed. |
| Without that flag | Crowded, and syncs turned slow just before the death | 2,408 | 7,615 | Too slow. |

**Three passes of three were not shown:** only one whole run had a machine to itself. The highest rate was not measured again either. Before the death, loops were as busy as they had been.

**What stands in the way** is that the survivor with five shards uses 3.4 of its 4 cores, however they are shared. A slow disk or a host that takes a tenth of the time leaves it nothing to catch up with. Only a cheaper checkout would widen that.

## Against 0.6.0

7bd51c309 took turns with d11b6d86 on a machine that ran nothing else, with the outside driver. Every audit held. The table includes [the power cut](a-cold-rush.md), which followed in each run.

| build | CPU that the host withheld, s | a death: p99 from 5 s after; after the return, ms | a power cut: gap; p99 from 10 s after the start, ms |
| --- | --- | --- | --- |
| 0.6.0 | 275 | 4,342; 169 | 7,218; 5,345 |
| new | 212 | 189; 88 | 6,886; 2,107 |
| 0.6.0 | 67 | 4,362; 88 | 8,070; 5,943 |
| new | 2 | **61; 47** | **6,230; 50** |
| 0.6.0 | 3 | **82; 64** | 7,323; 97 |
| new | 2 | **63; 57** | **6,131; 50** |

Bold figures passed. The new build passed both in two runs of three, and missed both on the contended host, so three of three is not shown. 0.6.0 passed one death and no power cut, but two of its runs were contended.
The last pair is the only fair one on a quiet host. There the gap of a death fell from 700 to 272 ms, and that of a power cut by 1.2 s.
