# The whole peak on twelve cores

## The problem

Three nodes of 4 cores were to carry 25,000 checkouts and 200,000 events a second, and fire 2 million reminders within 10 s, with a p99 of 250 ms. Every run here used the outside driver on a quiet AMD EPYC virtual machine.
The reminders fall due 10 s into the 30 that are measured. Each row is one run, and every audit held.

| build | checkouts' p99 before the reminders, ms | after | the last reminder, s |
| --- | --- | --- | --- |
| fbfee116 | 7,700 to 9,400; 770 to 6,000 | 17,200; 12,300 | 37; 32 |
| With [a core for each loop](a-core-for-each-loop.md), and the cheaper events below | 73 to 607 | 14,500 | 31 |
| And twice the cache of objects | 68 to 146 | 19,900 | 29 |
| 8d8daed2, whose stores are not starved. We switched off the larger share for [late schedules](yielding.md) | 143 to 1,600 | 6,100, and 600 by the end | 24 |
| 8d8daed2 as it is, at four fifths of the peak | 54 to 80 | 345 in the burst; 726 in the last 2 s, for no known reason | 8.1 |

**The peak does not pass, and nor does four fifths of it,** whose p99 was 494 ms, though nothing was refused. The fourth row carried 24,900 checkouts and 197,000 events a second, where the first had 19,200 to 22,000 and 128,000 to 160,000.
Our one audited run of 8d8daed2 as it is, at the whole peak, lost 117 s of CPU to its host. It was overloaded from the start, and its last reminder took 18 s.

**What stands in the way is CPU.** The load without reminders takes 10.4 to 11.2 of the 12 cores, and four fifths of it takes 9.5. In that smaller run, 1.6 million reminders took about 18 core-seconds beyond the rest, not counting what larger batches saved.
So the whole peak needs 2 cores or more to spare, and has one. Once waits pass about 100 ms the driver polls, and then any stall becomes an overload.

## Why a burst became an overload

With the third build, a node fired 33,000 reminders a second for a few seconds. Then waits rose to seconds, and stayed there until the load ended. Yet the nodes had a core idle, and turns were under a third of their CPU.

We first blamed cold code, since the compilers took up to 1.3 cores in the burst. But only 5 to 7% of the loops' and stores' Java samples were in code that the optimising compiler had not reached.

The stores were a better suspect, because their CPU hardly rose with their work. A node of four cores built one checkpoint at a time, and that thread yielded its core every 100 µs. Beside a thread that never sleeps, such a thread got **10% of a core**,
and in a burst no loop sleeps. Batches then fill their memory, which stops all turns. Clients that wait begin to poll and to repeat, and that keeps the node behind.

Four cores now build two at once, and a builder yields more rarely as others wait. Bulk work also waits while a replica's next checkpoint is nearly due and its last has not ended, which leaves the remaining memory to live work.
In `MassSchedulesTest`, a call during such a burst got no answer without that rule.
In a burst the stores now take up to 2.6 cores, where they had stayed under 2, and no replica stopped for memory in four runs. We did not count such stops before the change, so that cause is inferred.

**The cache.** Its 224 MiB turned over in about ten seconds, since each order enters it and each state that grows is appended again. A reminder whose object had left it cost 4.5 µs more, and an event 12.
It now also has a quarter of the stores' memory, and their filters keep the size that they had. In the first 5 s of the burst a node fired 6, 18 and 33 thousand a second with it, and 3, 22 and 14 without, so the gain is not proven.
We have not measured what the smaller cache of blocks costs a node that reads its disk directly.

## Second by second

We ran the peak again with each thread's CPU read every 2 s. These are single runs of a build from before the rule below, on a quiet machine, and were not audited. Both at the whole peak had the larger share for late schedules switched off.

| | checkouts' p50; p99 before the reminders, ms | in their first 6 s | afterwards | the last reminder, s |
| --- | --- | --- | --- | --- |
| Four fifths of the peak | 27 to 36; 47 to 89 | 114 to 138; 186 to 235 | As before | 7.1 |
| The whole peak | 59 to 423; 120 to 872 | Seconds | Seconds | 25 |
| The same, with bulk work stopped at 96 KB a batch, and batches of up to 128 KB spaced by up to 12 ms | 38 to 47; 70 to 87 | 82 to 92; 141 to 181 | Seconds | 23 |

Four fifths missed only the events' p99, with 276 ms against 250. The checkouts' was 190.

| cores, on all three nodes, in the third run | before | in the burst | once overloaded |
| --- | --- | --- | --- |
| Shard loops | 6.5 | 6.9 | 5.1 to 6.2 |
| Client loops | 1.3 | 1.2 | 1.7 to 2.2 |
| Stores | 1.5 | 2.3 | 1.5 |
| The log's writers | 0.5 | 0.4 | 0.2 |
| Compilers | 0.3 | 0.4 | 0.3 to 1.4 |
| The collector and the rest | 0.2 | 0.2 | 0.4 |
| **In all** | **10.3** | **11.4** | **about 10.5** |

**The roofline of those ten seconds.** At their flat-out costs of 183, 17.6 and 20.8 µs, the checkouts, events and reminders need 46, 35 and 42 core-seconds. That is 123, of the 114 that the nodes can use.
So every part must get about a tenth cheaper before any scheduling can pass. New profiles showed no method of ours over 1%, and we found two cuts of under 0.5% each.

### Bulk work leaves awaited batches small

The scheduler gives bulk work a loop's spare time. But over half of a reminder's cost falls later, on followers and stores. And a slow commit left the leader more spare time, in which it filled a larger batch.

While its host is short of CPU, bulk work now stops at 128 KB in a batch that somebody awaits. Its rate then falls with that of commits, whatever has slowed them. Overdue schedules are exempt,
and so are hosts with spare CPU, where a long round trip would otherwise limit the rate.

Nodes of two cores on a crowded machine fired 800,000 reminders beside a fifth of the peak. The limits took turns, twice, unaudited. We chose 128 KB from between two of them, and have no quiet run of it.

| bulk work stops at, KB | checkouts' p50 in the burst's first 4 s, ms | their worst second's p99 | the last reminder, s |
| --- | --- | --- | --- |
| 512, as before | 182; 150 | 370; 288 | 7.2; 5.8 |
| 192 | 152; 129 | 305; 278 | 5.5; 5.1 |
| 96 | 129; 108 | 288; 207 | 6.9; 6.3 |

### The disk is a suspect

The third run collapsed while no loop was over 89% busy, and the log's writers made few syncs. So CPU was not what it lacked then. We had thought the disk far from its limit, but had counted only the log.

| MB a second, written by three nodes | at a fifth of the peak | over 11 s with 800,000 reminders | the whole peak, by multiplying |
| --- | --- | --- | --- |
| The log | 40 | 61 | up to 200 |
| Zeroing the log's new segments, until it has 2 GiB | 40 | 61 | up to 200 |
| Stores | 49 | 107 | 245 |

Two million reminders add about 2.7 GB. So the burst asks for up to 900 MB a second, and stores read a part of theirs back. One such virtual disk, which all three nodes share, wrote 0.9 to 1.3 GB a second for `dd`.

**That is not proved.** We ran the peak without zeroing, with compressed rows, and with no disk. But that machine's host took up to a quarter of its cores away, and none of those runs ended. So we changed nothing.
They are the next thing to try. If the disk is the cause, segments could go unzeroed while frames are large, since zeroing [gains little then](write-ahead-log.md#how-to-sync).

## Where the time goes in 0.7.0

This is one audited run of 84efea080, sampled by `checks/scale/where`. The machine's other cores were busy, which made each piece of work dearer than above. It was overloaded from its first second.
The checkouts' p50 was 2.7 s and their p99 17 s, and the last reminder was 18.5 s late. The limit is the 123 core-seconds above, for ten seconds of twelve cores.

| | before the reminders | their first 10 s | once they were overdue |
| --- | --- | --- | --- |
| Checkouts ended a second | 24,100 | 24,500 | 11,200 |
| Reminders fired a second | 0 | 17,000 | 219,000 |
| HTTP requests a second; of them refused | 62,500; 12,600 | 62,400; 11,300 | 53,200; 32,600 |
| A saga's mean time, ms, of which about 127 are the provider's | 267 | 291 | 602 |
| A commit's mean time, ms | 7.9 | 7.0 | 12.9 |
| Shard loops, cores on all three nodes | 6.12 | 6.42 | 5.60 |
| Client loops | 2.22 | 2.24 | 2.21 |
| The log | 0.46 | 0.42 | 0.28 |
| Checkpoints. No compaction had begun. | 1.31 | 1.76 | 2.42 |
| Compilers | 1.22 | 0.53 | 0.50 |
| The collector and the rest | 0.46 | 0.42 | 0.73 |
| **In all, of 12** | **11.8** | **11.8** | **11.7** |
| Shard loops waiting for a core, in cores | 2.30 | 2.07 | 2.67 |
| The disk: MB written a second; a write's mean ms | 465; 0.2 | 573; 0.3 | 572; 0.3 |

**The disk did not cause that overload.** It wrote at most 614 MB in a second, half of the log's share being zeros, and a write never took over 0.4 ms on average. The loops were blocked in the kernel for under 1% of their time.
Every core was busy throughout.

### But the disk can cause one

At four fifths of the peak with no reminders, one run of 72 s had a p99 of 50 to 56 ms, and then twice of seconds. Its host took no CPU away, and the nodes had four cores to spare.

| for 6 s | calm | first stall | second stall | calm again |
| --- | --- | --- | --- | --- |
| MB written a second | 463 | 507 | 323 | 400 |
| A write's mean time, ms | 0.2 | 5.1 | 6.0 | 0.2 |
| A commit's, ms | 1.4 | 25.5 | 24.6 | 1.9 |
| Cores in use | 8.6 | 9.3 | 7.8 | 10.0 |

The same disk took 856 MB a second at 0.4 ms a few minutes later. So it has no fixed limit that the peak passes. It is shared with other machines, and is slow at times. That fits the collapse with idle loops which first made us suspect it.
Three real hosts would have a disk each, and a commit needs only two of them.

All that a node can do then is to write less. Zeros were about a quarter of the bytes, so new segments now go unzeroed while frames average 64 KB or more. They are that large only when the disk or the node is behind.
A filling disk still gets its zeros, which claim the room. We can't make the disk stall at will, so this is not shown to shorten a stall.

| also considered | verdict |
| --- | --- |
| Reusing segments before the log has its 2 GiB | A node that returns after a failover would more often need a snapshot. Not built. |
| Not reading each new table back, which is up to 270 MB a second | RocksDB drops a table from the page cache as it writes, and Java can't tell it not to. |

Nine other runs of four fifths of the peak or more, on the machine that is usually quiet, each lost 170 to 970 s of CPU to its host. All were overloaded, and say nothing of either build. The peak has not passed.

### Reminders beside other loads

These are single unaudited runs on the shared machine, from before the changes to the log and to compaction. Lateness is that of 32 reminders which were watched from outside.
Each burst of checkouts is fourfold, and begins with the reminders or a second before.

| reminders | beside, a second | checkouts' p99, ms | in their worst 2 s | the last reminder, s |
| --- | --- | --- | --- | --- |
| 2 million | 5,000 checkouts, and 20,000 for 8 s | 183 | 212 | 7.7 |
| 1 million | 8,000, and 32,000 for 8 s | 397; 2,849 with a profiler | 520; 3,822 | 6.3; 9.3 |
| 400,000 | 10,000, and 40,000 for 5 s | 728 | 1,032 | 4.7 |
| 1.6 million | Four fifths of the peak | 289 | 466 | 9.9 |

All came straight back once the burst had ended. In each burst of checkouts that missed, the worst 2 s were the first. In the profiled one the compilers then took 1.9 cores, and the driver began to poll.
So they miss as [surges](surges.md) do, by the size of the surge more than by the number of reminders. The driver's own `reminders` workload passed, audited, with its last one 1.1 s late.

**A reminder's profile is flat too.** Of about 60 parts, scanning and reading its timer are 12, finding its object 4, its turn 11, sealing, sending and applying its batch 8, the log 3, and three stores 18.
Two thirds of the stores' rows are its two tombstones. A mark of how far the timers have fired could put those off, but every reader of a schedule would have to know of it, and we did not build it.

## Cheaper events

Three nodes in one process took batches of 400 events flat out, for 2 million customers with uneven keys. The old and new builds ran at once, on two cores each of a crowded machine, where two runs of one build differed by 2 to 6%.
An event took 22.1 and 19.8 CPU-µs before, and **17.6** twice after. Each change's own gain is from the second pair's profiles.

| change | µs an event, before | after |
| --- | --- | --- |
| `JsonCursor` reads a batch where it lies | 0.81 | 0.44 |
| It also reads plain bodies, for which we had made a parser of Jackson's each time | 0.50 | 0.17 |
| A small object's row is encoded as it is put. By the seal, it and its cell had left the processor's cache | 1.12 | 0.44 |
| An index's hashes lie beside its slots | No gain that we could see | |
| RocksDB gets `DirectSlice`s and not buffers (0b153662) | None: each use takes a lock, which cost what the JVM's checks of a buffer had. Removed. | |
| The JVM makes no uncommon traps, so that new work discards no compiled code | It halved the compiling in a burst, but the same events took a fifth longer. Not kept. | |

The cursor is a second judge of JSON, which we had avoided. So it only accepts, Jackson words each refusal, and `JsonCursorTest` compares the two on damaged texts.

**Reminders gained nothing that we could measure:** 20.3 µs before and 20.8 after, with the compiling of their code left out but its cold start in. The seal fell from 8.5% to 2.2%, and the turn took back a third of that.

**Signals did not either.** Each read its saga's row from RocksDB three times, and now does once, but the repeats had been the cheap reads. Reading 32 messages' rows in one call (f9b7bfe9) took 127 µs a signal against 125, so we removed it.
That figure covers the signal, a last step and the saga's end on three replicas, with 500,000 waiting. A fifth is RocksDB finding blocks, in misses of the processor's cache that its batches don't overlap.

An independent tester gave 20,000 damaged bodies and 20,000 damaged batches to the builds before and after the cursor. They had escapes, half pairs, duplicates, byte-order marks, long names and deep nesting.
Both builds took the same 810, with the same values. 0.5.0 differed only in refusing 25 whole numbers that were written as `1.0` or `1e2`.

## An event's roofline

The least assumes 5 instructions a nanosecond, misses of 100 ns that overlap eight at a time, and a commit for every 400 events. An event makes about 300 bytes of rows, which are 110 in the log.

| part, on all three nodes | measured, µs | least | what sets the least |
| --- | --- | --- | --- |
| Stores: RocksDB's writer and the kernel | 1.8 | 0.5 | 170 bytes written three times |
| Stores: folding, sorting, filters and the keys' index | 1.9 | 0.4 | Five misses and a sort, three times |
| Stores: LZ4 | 0.9 | 0.3 | Compressing once |
| The log's writer | 1.8 | 0.3 | Three syncs for each commit |
| Sockets, TLS and Raft | 1.7 | 0.4 | 450 bytes, and six writes for each commit |
| HTTP, the batch and the gateway | 1.4 | 0.3 | 1,500 instructions |
| Reading and writing the object | 1.6 | 0.2 | Three misses |
| The body and its two digests | 1.0 | 0.3 | Two blocks of SHA-256 |
| The client's key | 0.8 | 0.1 | Three misses |
| The handler, its state, its guard and its journal | 1.3 | 0.3 | 1,500 instructions |
| Sealing and applying batches | 1.2 | 0.5 | LZ4 once, and its reverse twice |
| Queues, the scheduler, ticks and the rest | 2.4 | 0.3 | |
| **In all** | **17.6** | **3.9** | |

**The target of 11 is missed,** and what stands in the way is still that no part stands out. The largest is the stores, with a quarter here and 8 to 15% of the peak's CPU.
So [building each checkpoint once](cost-of-an-event.md#building-each-checkpoint-once) is bounded by 5 to 10% of the peak, before the files are sent, and we left it unbuilt.
Compressing journals and keys once on the leader would save about 2% of the peak, by its profile, and was not built either.
