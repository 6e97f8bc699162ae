# Holding the highest rate

## The problem

Three nodes of 4 cores had passed 47,000 to 49,000 checkouts a second, with a p99 of 100 ms, in steps of 8 s. No such rate had been held for longer, and the target is 50,000 for five minutes.
A store's first compaction comes after about five million checkouts, so no search had met one.

`checks/scale/where` gave the tables below. Runs of five minutes were not audited unless we say so, since the outside driver then reads for another three.

## Where the time goes

This is one run of 84efea080 at 42,000 a second, on a shared AMD EPYC virtual machine whose other cores were busy. It fell behind while it was cold, and its host then took away up to three cores.

| | 0 to 90 s | 100 to 160 s | 200 to 250 s | 255 to 300 s |
| --- | --- | --- | --- | --- |
| What it did | Fell behind | Caught up | Compacted | Kept up |
| Checkouts ended a second | 38,800 | 46,900 | 42,100 | 42,000 |
| HTTP requests a second | 83,100 | 100,700 | 44,500 | 43,400 |
| p99, ms | Seconds | Seconds | 69 to 167 | 73 |
| A saga's mean time, ms, of which about 63 are the provider's | 210 | 140 | 94 | 88 |
| A commit's mean time, ms | 7.6 | 3.9 | 1.9 | 1.6 |
| Shard loops, cores on all three nodes | 6.38 | 7.19 | 6.85 | 6.78 |
| Client loops | 2.25 | 2.34 | 1.43 | 1.39 |
| The log | 0.41 | 0.48 | 0.52 | 0.52 |
| Checkpoints | 0.92 | 1.01 | 0.83 | 0.79 |
| Compaction | 0 | 0.30 | 1.27 | 0.52 |
| Compilers, the collector and the rest | 0.61 | 0.31 | 0.21 | 0.18 |
| **In all, of 12** | **10.6** | **11.6** | **11.1** | **10.2** |
| Taken by the host, of 18 with the driver's | 1.9 | 0.1 | 0.1 | 0 |
| Shard loops waiting for a core, in cores | 1.34 | 1.10 | 0.68 | 0.61 |
| Pauses of the collector, ms a second on all three | 57 | 41 | 26 | 18 |
| The disk: MB written a second; a write's mean ms | 291; 0.4 | 313; 0.2 | 336; 0.2 | 276; 0.1 |

**The limit.** A checkout takes 183 CPU-µs flat out, and compaction added about 11 over this run. So twelve full cores would carry 62,000 a second. A checkout's [roofline](checkout-roofline.md) is about half of that cost.

**The machines compute, and don't wait.** The loops were blocked in the kernel for 1% of their time. Neither the log's segments nor the heap showed any trend: pauses stayed at 7 to 16 ms, every 1.5 s.
What five minutes add is compaction, from the 100th second on. All 27 stores reach their 32 runs together.

## On a quiet machine

Two runs had 50 s of warm-up, since a cluster that falls behind while it is cold takes minutes to catch up at such rates. The machine waited under 5 s for its host in each.

| for 20 s, from | 48,000 a second, compaction in the idle class | | | 46,000, and 49,000 from 120 s | | |
| --- | --- | --- | --- | --- | --- | --- |
| | p99, ms | compaction, cores | a write, ms | p99 of each half, ms | compaction, cores | a write, ms |
| 0 s | 1,350 | 0 | 0.2 | 640; 349 | 0 | 0.6 |
| 20 s | 264 | 0 | 0.1 | 59; 58 | 0 | 0.1 |
| 40 s | 176 | 0.07 | 0.1 | 61; 60 | 0.04 | 0.1 |
| 60 s | 165 | 0.43 | 0.1 | 60; 97 | 0.59 | 0.1 |
| 80 s | 6,373 | 1.04 | 0.5 | 1,108; 7,995 | 1.04 | 0.3 |
| 100 s | 4,415 | 0.67 | 0.2 | 5,153; 5,018 | 1.47 | 0.9 |
| 120 s | 10,011 | 1.21 | 1.3 | 1,846; 92 | 0 | 0.2 |
| 140 s | 9,265 | 0.37 | 0.9 | 57; 2,497 | 0.19 | 0.3 |

The second run also changed its compaction's class, and [how checkpoints share the cores](#what-gained-nothing), every 10 s. Both fell behind when compaction passed a core, and the disk's writes slowed with it.
Yet compaction needs only about half a core on average. In the second run it took 1.5, and then none.

## A flat pace

`CompactionPace` doubled for every four runs that the worst store was behind. But a store's runs don't fall until its turn has come and its compaction has ended. All come due together, so the pace went on doubling until the last had done.

| option | verdict |
| --- | --- |
| Double more slowly | By arithmetic, the peak is still 2.4 to 3 times the need, since any curve that starts under the need must end far over it. |
| Start some stores early | It would bring compaction into the first minute, where the whole peak has no CPU for it. |
| Start all at 24 runs | Rows are then rewritten [more often](cheap-rows-and-stores.md#compaction), for ever. |
| **Go as fast as checkpoints add rows, and faster only in spare time** | Chosen. An idle node has the old curve. |

A compaction writes about three quarters of what it reads, so that pace gains on the backlog. The stores then take turns, and stay apart afterwards.

**The price** is that the last store of a full node reaches about 64 runs before its first turn, where it reached about 46. A read that misses the caches asks each of them.
From 64 the pace doubles for every two runs, whatever the load, and checkpoints now wait at 80 and not at 64. We have not timed a full node with far more data than memory, whose later merges would keep it near 64.

## Where it stands

**No rate has yet held a p99 of 100 ms for five minutes, and the flat pace is not shown to raise it.** The best stretches, from before that change, are the last 60 s at 42,000 and 60 s at 46,000 above.

Our run with it on the quiet machine, at 45,000, lost 2,236 s of CPU to its host and gave no report. One on the shared machine, at 43,000, was behind from its first second and gave none either. Its samples show only this:

| from | 60 to 160 s | 160 to 300 s |
| --- | --- | --- |
| Checkouts ended a second | 39,200 to 42,300 | 35,300, falling to 20,700 |
| Compaction, cores | 0.51 to 0.88 | 0.39 to 0.67 |
| Checkpoints and reads off the loop, cores | 0.91 to 0.95 | 0.76 to 1.46 |
| Shard loops, cores | 6.6 to 6.9 | 7.1, falling to 5.8 |

So compaction stayed under a core, where it had reached 1.3 to 1.5. **We don't know why the rate then fell.** The driver, with minutes of backlog, is one suspect. Reads of stores with more runs are the other, and would be the flat pace's fault.

What stands in the way of 50,000 is CPU. At 48,000 the nodes took 10.8 cores before any compaction, and their p99 was 165 ms. Compaction needs half a core more.

## What gained nothing

| tried | result |
| --- | --- |
| A builder of checkpoints on every core, each yielding more often, so that no loop loses much (afc73ace8) | Switched every 10 s at 46,000 a second, the p99 was 59 and 60 ms as it is, and 58, 61 and 60 with it. Removed. |
| A long time slice for compaction, so that a loop which wakes takes its core | In a model of two threads on one core, a piece of 0.45 ms took 1.3 ms on average, against 1.1 and 1.3 in the plain batch class. Not built. |
| Sorting a checkpoint's keys by radix | In `RowsBench` the stores took 12.7 µs a checkout against 13.4, in four runs each, which is within their noise. It stays because the sort was the only long part that never yielded. |

In that model the idle class gave 0.8 ms. So [compaction's normal share](bugs/busy-neighbour-starves-compaction.md) doubles the time that it takes from a loop's waits.

## Five minutes at 40,000

This is one audited run of 7bd51c309, with the flat pace. The driver had six cores, and unit tests ran on twelve others of the same machine.

| | limit | measured |
| --- | --- | --- |
| Checkouts that ended each second | 40,000 | 40,040. Of 12.0 million, none was refused for good or undone without a cause, and 49,734 starts got a 429 first. |
| The typical checkout; the slowest 1%, less the provider's time | about 6 ms, six commits of 1 | 60; 917 ms |
| The slowest 1% of each 30 s | | 499 to 578 ms before compaction, and 571 to 1,213 with it |
| The nodes' cores in use, of 12 | | 10.4 to 11.3: shard loops 7.0, client loops 1.8, the log 0.5, stores 0.6, and compaction 0.6 to 0.9 from the third minute |
| A write to the disk | | 0.2 to 0.3 ms |

**The rate held, and the p99 did not.** It did not sag as the run at 43,000 had, so the flat pace stays. Compaction kept under a core.

The driver warned that 4.5 million requests had queued for its connections, and that its provider had dropped 39,518. The nodes served a third more requests than checkouts, so it was polling throughout, and its queue counts as our wait.
A commit's p99 was 15 to 25 ms. So we can't say how much of this tail is Skald's. The next run should use `skald bench` with the Java client, which needs no connection for each checkout, on a quiet machine.
