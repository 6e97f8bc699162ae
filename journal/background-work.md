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
the same rate, and so all start together, for 35 s. Java has no call for `SCHED_IDLE` or for pinning a thread.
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

## What is left

Two runs of ten minutes with 43 million objects each had one bad minute: the third (360 ms) and the fourth (169 ms). The disk shrinks in
the third minute of both, so the first large compaction, or the deletion of its inputs, is the suspect. Neither run was instrumented.
