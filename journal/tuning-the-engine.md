# Tuning the engine

## The problem

[The transition log](transition-log.md) reached 39,800 checkouts a second, against a target of 67,000. We looked for what binds it, and for anything that would multiply through a flat profile. **The highest rate rose by no more than the noise.**

Figures are single runs on three nodes of 4 cores, on a machine that ran nothing else. Its neighbours took CPU from about half of the runs, and those that overloaded say nothing about the setting that was tried.

## What binds it

At 37,000 a second, on each node:

| threads | busy, % of a core | waiting for a core |
| --- | --- | --- |
| Three shard loops | 213 | 13 |
| The clients' loop | 28 | 11 |
| Stores | 20 | 2 |
| The log's writer | 17 | 20 |

A commit takes 2.6 ms, of which its sync is 0.6. Work also waits for the commit before it, and for the next loop's round, so each of six commits costs a checkout nearly 6 ms. The median is 36 ms, and the p99 is about twice that.
Rounds lengthen as the loops fill, so **the limit is latency, at about 75% of the cores.** One search finished all of 47,376 a second, with a p99 of 329 ms.

Beyond that there is a trap. The outside driver has 8,000 connections, and polls for outcomes once they are crowded. A checkout is then several requests, and a cluster that had coped with a rate may not recover under it.

## Dead slabs

Batches wait for their checkpoint in arrays of 4 MiB, which the collector never copies. We had assumed that the next young collection freed them. It does so only if nothing in the old generation refers to one, and each slab's dead owner was old.
So the heap grew by 60 to 80 MB a second, and all three nodes marked it every ten seconds or so. In three of four undisturbed runs, the worst second's p99 came with that cycle.

A checkpoint now clears those references. Each replica also keeps 512 KiB of applied entries, where it kept 2 MiB that every collection copied. The two were measured together, and other work landed between the runs.

| at 37,000 a second | heap after a collection, MB | marking cycles | each second's p99, ms | p99.9, ms |
| --- | --- | --- | --- | --- |
| Before, with CUBIC | 365 to 1,035 | one in 12 s | 51 to 100 | 98 |
| After | 236 to 298 | none | 50 to 74 | 79 |

The whole run's p99 was the same, 68 and 67 ms.

## What gained little or nothing

A loop spends what it saves on smaller batches, so CPU at a fixed rate hides gains. For the JVM's flags we fixed the spacing of rounds, and gave each node of one cluster different flags. They then share the same noise.

| option | shard loops' CPU against a node beside it | verdict |
| --- | --- | --- |
| The JVM's usual limits on inlining | 165 µs against 176 | Not taken. It doubles the optimising compiler's work, which a [cold node](cold-nodes.md) waits for, and a search with it gave 38,149 against 39,838. |
| No unrolling, vectorising or safepoints in loops | 172 against 176 | Within the noise. |
| The parallel collector | 183 against 194, overloaded | Its pauses were 26 to 101 ms, and a full one took 394. |
| No checks in Netty's buffers, no AVX-512, wider type profiles | 192 against 194, overloaded | Nothing. |
| Prefetching new objects for writing | 207 against 206, overloaded | Nothing. |
| No ahead-of-time cache, whose profiles might mislead | 220 against 225, overloaded | Nothing. |

| option, for the whole cluster | result |
| --- | --- |
| Space commits by 4 ms and rounds by only 0.5 | 235 µs and a median of 35 ms, against 231 and 33. We had expected a third less latency. |
| CUBIC in place of the machine's BBR | 231 µs against 243, but about 10 of those went on first touches of the heap. We can't tell. |
| Each loop on its own core, and stores at a low priority | 238 µs at 40,000, where other runs gave 218 and 223. |
| Loops that never preempt (`SCHED_BATCH`), with the same stores | 223 µs. |
| A young generation of 200 MB in place of 750 | 218 µs, with three times the pauses. |
| Rounds up to 3.5 ms apart | It overloaded, because the loop slept while turns waited. It no longer does. |

## The highest rate

These took turns on one machine. The later build also has the new pacing, admission, lanes, child sagas and indexes. In brackets are the CPU-seconds that the machine lost to its neighbours.

| | checkouts a second | CPU-µs | longest gap, ms |
| --- | --- | --- | --- |
| 92356264 | 33,500 (149); 41,602 (1); 38,149 (473) | 250; 214; 227 | 2,272; 1,035; 455 |
| e70f4970 | 41,602 (18); 43,444 (1); 12,368 (232) | 215; 207; 510 | 155; 172; 49 |

The undisturbed pair differs by one step of the search. We did not trace the 12,368: its step of 16,750 must have failed. The optimising compiler's lower priority may make a starved node warm up more slowly, which is worth testing.

## What is left

- No single item is worth more than about 3%. A checkout allocates 40 KB, and the largest source is 6% of that. Writing to sockets without Netty's pipeline would save about 5 µs, by the profile.
- Since latency binds, one commit fewer would be worth more than any of those. Recording a charge's intent in an earlier commit is the candidate, and was not built.
- At 500 a second, 38% of the loops' time is in the kernel, and 9% is in code that is not yet optimised. Nothing was changed for light load.
- An event costs about 20 µs, by a rough profile. Three fifths of Tidewell's peak keeps nearly nine cores busy, so twelve can't carry the whole.
