# Keeping background work out of the tail

## The problem

Searches for the highest rate failed about a million checkouts in, at rates that had just passed. With 43 million objects
stored, 20,000 checkouts a second had a p99 of 1,425 ms. We had suspected cold reads, and had sketched reading ahead off
the loop.

A temporary build printed, for each second, the time spent in syncs, reads, collections and checkpoints, and the threads'
time on the run queue (`/proc/PID/task/TID/schedstat`). One node, with 43 million objects:

| a second's | calm | while compacting | paced |
| --- | --- | --- | --- |
| compaction, CPU-ms | 0 | 1,900 to 2,000 | 90 to 350 |
| the three loops' wait for a core, ms | 10 to 150 | 900 to 1,300 | 90 to 450 |
| commits | 2,000 | 400 | 1,600 to 4,200 |
| reads of the store, ms | 350 | 260 | 330 |
| checkouts' p50, ms | 17 | 130 | 9 to 24 |

Reads were not it. They cost 33 µs each, and under 4% took over 100 µs, so the read-ahead was never built.

## Three causes

**Compaction.** It ran at nice 19, which we had taken to mean "only when a core is free". But a core that runs it is not
idle, so the scheduler wakes the loops on the other cores, where they queue behind each other. A node's stores fill at
the same rate, and so all start together, for 35 s. Java has no call for `SCHED_IDLE` or for pinning a thread, so we paced it first.
`CompactionPace` gives all stores one rate limit, which doubles for every four sorted runs that the worst store is
behind. It settles at what is needed, and a bulk load lifts it altogether. RocksDB's own auto-tuned limiter was not tried:
it follows demand, and a compaction always demands all.

**The heap shrank.** With an initial size but no minimum, G1 gave memory back, and touched it again inside a later
pause: 110 to 260 ms, every 6 s. Forbidding that left one such pause in 100 s. See
[start-up and memory](start-up-and-memory.md).

**Syncs stalled for 2 s** once in each run, during compaction. The disk discards freed blocks, so we now delete large files
in steps. The stall has not come back, but it went along with the other changes, so the cause is not proven.

Building a checkpoint also yields its core every 100 µs, since the log's writer waited up to 200 ms a second behind it.
That wait is about a fifth shorter, which is within the noise of these runs.

## Result

With 43 million objects, the p99 at 20,000 a second went from 1,425 ms to 52 ms. On a quiet machine, alternating, with the
heap's flag on both sides, `--find-max` went from 28,284, 22,776 and 29,536 (`719885b`) to 29,536, 36,680 and 33,636
(`95991aa`). Two of the earlier commit's runs met a busier host.

## Bursts of schedules

Two million firings took 10.4 s with the loops saturated, and checkouts' p99 was 352 ms.

| CPU-µs a firing, on the leader's loop | |
| --- | --- |
| The schedule's row was read by name after the timer's scan had found it. It is now the timer's own value. | about 7 saved |
| The object's row was read alone, at 8.8. The next 32 are now read together, at 3.2. | 16 to 9.4 in all |

Timers due at one instant share their first five bytes, which sent every checkpoint down the sorter's slow path; it now
sorts five bytes at a time. Firings get 250 µs of each round rather than 2 ms, since every hop of every checkout waits for
one round.

With the cluster down at the due time, the last firing came 12 s after it was healthy: cold nodes commit slowly, and each
commit took 96. Schedules that were overdue when their leader took over now get four times the share, which made it 7.3 s.

## The bad minute

Two runs of ten minutes with 43 million objects each had one bad minute: the third (360 ms) and the fourth (169 ms). The disk
shrank then, so we suspected the deletion of a compaction's inputs. That was wrong. While 250 MB a second were discarded, a sync
still took 0.2 to 0.7 ms.

RocksDB's log showed the cause. Storing the objects leaves each of a node's nine stores about 19 sorted runs of 35 MB, and all nine merge
them at once: 6 GB, and 80 s of CPU. Runs pile up in the stores that wait, so the pace climbs to 150 MB/s, which is 1.2 cores. In a fit over
300 seconds, each core of compaction at nice 19 added 410 ms a second to the loops' wait for a core, and 130 ms to the p99. A core of
checkpoints at normal priority added the same, so the nice value bought nothing.

The host's speed drifts too much to compare runs, so we switched settings every 3 s inside one, at 20,000 a second with compaction held to 65 MB/s.
Each figure is the median of five stretches, but for the loops' wait, which is a mean.

| | p50, ms | p99, ms | loops' wait, ms a second |
| --- | --- | --- | --- |
| Compaction at nice 19 | 52 | 138 | 295 |
| Compaction stopped | 37 | 92 | 113 |
| **Compaction in `SCHED_IDLE`** | 40 | 109 | 101 |
| Checkpoints in it as well | 31 | 82 | 62 |
| Both pinned to the fourth core | 44 | 111 | 194 |
| The same, with each loop pinned too | 30 | 64 | 109 |

`CompactionThreads` makes that one system call through JNA. In two later runs, a core of compaction added 60 and 110 ms to the loops' wait,
and 46 and 62 ms to the p99. The two better rows were ruled out by reasoning. A Java thread in the idle class starves on a crowded machine,
and every other thread then waits for it at a safepoint. Pinned threads would collide when several nodes share their cores.

## The first minute

For up to 25 s after the objects were stored, nodes paused for 100 to 700 ms, and some needed a full collection, which took the heap from 4,637 MB to 505.
A checkpoint sorted an array with an object for each change. With a million changes that array is humongous, and G1 keeps a dead one, with
all that it points to, until the next marking. The sorter now orders plain numbers. In the next run no pause of those nodes was over 30 ms.

## What is left

At 16920f1, on a quiet machine at 446 CPU-µs a checkout, [all ten minutes were good](measurements-0.1.0.md#with-43-million-objects). That build also
lacks [the cliff after a hiccup](admission.md), so we can't say how much was the machine. The three runs before it were on a slower one, at 480 CPU-µs a checkout, with other work on its other cores.
The loops were 85% busy, and in two of the runs the p99 was over 100 ms with no compaction at all.

| p99 in ms, by minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 209 | 285 | 161 | 132 | 142 | | | | | |
| The idle class, on a calm host | 356 | 134 | 184 | 89 | 101 | 98 | 118 | 135 | 173 | 78 |
| And the sorter, with up to 7% of the CPU stolen | 283 | 303 | 309 | 146 | 135 | 168 | 594 | 240 | 142 | 134 |

The large merge still shows in the second and third minutes. In the second run, the later misses came with slower reads, and with bursts of 250 to
500 MB of writes that were probably not the nodes'. Reads of the store take a fifth of the loops' time, and half of a read is RocksDB's filters.

| tried | result |
| --- | --- |
| A checkpoint sleeps for half its time, in place of yielding | No gain, switched every 3 s on a saturated cluster. |
| Filter and index partitions of 64 KiB, in place of 4 | A read took 30.5 µs against 32.8. Not worth a larger cache miss. |
| Whole filters for large files | 26.2 µs, but a cache miss would load megabytes on the loop. |
| Interpolation search in the index; not caching blocks | 32.9 and 31.7 µs. |
| Huge pages for `malloc`; reading four rows together | Within the noise. |

A flatter pace was not built. To hold the merge to 40 MB/s, stores would have to reach about 45 runs, which is close to where checkpoints wait.
Also, a restarted store learns its key filter at 32,768 keys a checkpoint, which is over half an hour here. Until then reads average 30 µs rather than 20.
