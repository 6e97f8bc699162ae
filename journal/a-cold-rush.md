# A cold rush

## The problem

All three nodes die under 5,000 checkouts and 20,000 events a second, and start 3 s later. The gap should be 7 s at most, and the p99 100 ms from 10 s after the start. Gaps were 6.1 to 9.6 s, and the p99 often 5 s.
[Cold nodes](cold-nodes.md) has the earlier work, and [A death at the peak](a-death-at-the-peak.md) describes the machines. **Each figure is one run,** and the machines' own noise was often larger than the differences.

## Where the time goes

One node of 4 cores before these changes, on the crowded machine, in percent of a core. Loops have their running time and their wait for a core.

| s after the start | loops with shards | stores | C1 | C2 | what happens |
| --- | --- | --- | --- | --- | --- |
| 0 to 1 | | 39 | 54 | 70 | The JVM, the configuration and the log's recovery. The port opens after 1.5 to 2.2 s. |
| 2 to 3 | 27/42 | 81 | 59 | 56 | The log is replayed, and every replica makes a checkpoint. Shards have leaders after about 3 s. |
| 3 to 6 | 47/37 | 11 | 63 | 74 | Over a third of the loops' time is in the interpreter. By 5 s the node has answered 1,200 requests, and refused 5,100. |
| 7 to 10 | 73/20 | 15 | 7 | 72 | The backlog drains. |
| 10 to 13 | 60/24 | 30 | 4 | 80 | Refused clients come back together, and others are refused for their sake. |

**The limit** is the provider's. After an outage it gets at most twice its normal rate, so a backlog takes at least as long to clear as it took to build. Each second lost at the start costs two.

**With C1 alone the run passed,** with a gap of 5.7 s and a p99 of 63 ms. The usual flags, beside it on the same machine, gave 9.4 s and 4,731 ms. So C1's code is quick enough, and C2 is in the way.

- **C1 spends two fifths of its time choosing what to compile.** `CompilationPolicy::select_task` walks the whole queue for each method. We had taken C1's time for a fixed amount of work.
- **C2 takes over a core even at nice 8.** Loops that wait for each other leave gaps, C2 fills them, and a loop that wakes then waits for a core.

## What we kept

| change | what it gave |
| --- | --- |
| While a slow start holds a backlog, and for 8 s more, C2 keeps to a quarter of the cores. | From 7 to 10 s, loops ran for 75 to 80% and waited for 4 to 9%. Without it they ran for 60% and waited for 20%. |
| No early checkpoints after a restart. | Stores took 3% of a core before the elections, against 53%. Side by side on a starved host, the gap was 8.4 s against 9.8. |
| The certificate's signature is checked beside the log's recovery, and the table of files grows in one call. | They were 0.25 to 0.5 s of the main thread, and 0.2 CPU-s. On two crowded cores the start was no quicker, since those were full. |

## Holding the backlog, which lost

The slow start lets everything in after 3 s, and 200,000 to 480,000 calls are then refused. We had it lower its rate while the node is congested, and last until its backlog had gone. That is "Hold a cold node's backlog back while it is congested", which a later commit takes back.

| with the backlog held, and the changes above; quiet, with nothing stolen | gap, s | p99 from 10 s after the start, ms | 429s |
| --- | --- | --- | --- |
| The usual flags | 6.7 | 4,821 | 13,502 |
| `Tier0InvokeNotifyFreqLog=4` and `Tier2InvokeNotifyFreqLog=13` | 6.5 | 711 | 8,137 |
| The same, with 2 in place of 4 | 6.7 | 2,085 | 8,944 |
| The first two, and nine compiler threads | 6.9 | 5,108 | 7,303 |

Refusals fell thirtyfold, and the waves were gone. But each second's p99 then fell by about a second, until 11 to 15 s after the start: one queue, drained at the provider's pace. The clients that had waited all looked new, and new checkouts stood behind them.
We had taken refusals for pure waste. They seem also to be what lets new checkouts pass the old, since the old are then away. Holding would win only if the pacer were told how long each start had waited.

The two flags looked helpful, but delay C2 at a light load. At 500 checkouts a second, on a starved host, a checkout took 6.1 CPU-ms against 5.7. We left them out.
C2 in the idle class gave a gap of 6.3 s, but a thread can't leave that class again, and a full node would never get warm.

## Where it stands

**The power cut still fails.** The kept changes had one run without the held backlog, on the crowded machine: a gap of 8.6 s, a p99 of 4,547 ms and 487,000 refusals. Before them, that machine gave 8.2 s, 5,165 ms and 411,000.
Loops waited less for cores, but the nodes took over 2 s to start, and 5 s to be healthy. So **no gain is shown in what clients see.** With the backlog held, the gap was under 7 s in four quiet runs of four.

What stands in the way is the 6 s for which C1 is still at work, and the provider's pace after that. Next we would hold only batches back, which are most of the refused calls, and let starts in as now.

On a host that took a fifth to a third of the time, the gaps were 7.5 to 8.4 s. There `dead-then-restart` had a gap of 3.4 s against 6, and missed its p99, which was over 150 ms before the restart too.
A restart, an empty disk, a restart and an old disk, 11 s apart, had a gap of 4.8 s there. Nodes were healthy after 7 to 20 s, so the third fault met a node that was still warming up. We changed nothing for either, nor for [a light load](light-load.md).
