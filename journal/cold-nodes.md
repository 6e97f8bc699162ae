# Cold nodes

A power cut under load left a gap of 14 to 15 s, of which the nodes were down for 3. A node that returned at the peak caused waits of 6 s when it took
its first shard back. There were two means of warming up: [the start-up cache](warm-start.md), and a [rehearsal](leaving-and-returning.md) on a mock loop.

We read each thread's CPU time every second, the compilers' log, and the driver's answers by second. "Full size" means three nodes of 4 cores on an
otherwise idle virtual machine. Other runs shared a machine whose load average was 30 to 100 on 32 cores. **Nearly every figure is one run**, and others changed
admission and pacing on the same day, so trust only the large differences.

## Before the port opens

The same start took 1.3 s or 8 s. In a virtual machine whose host takes free pages back, each fresh page is a costly fault, and a restarted node has only fresh pages.

| What took the time | Change |
| --- | --- |
| Recovery copied 400 MB of log to the heap twice: 44% of the main thread's time, mostly in faults. | One buffer, and no copy of what is only verified. Resident memory at the open port fell from about 940 to 390 MiB. |
| Touching the heap took a core for up to 5 s. | Only the young generation is touched at full speed. |
| The cache held Bouncy Castle's classes, so the JVM read and verified signed jars before `main`. | The training's certificates are made in another process. `main` began at 0.32 s instead of 0.73. |
| The catalog and RocksDB's library loaded one after the other. | They load beside the recovery. |

We first blamed the thread that touches the heap for the slow main thread. Without it, starts still took 4.8 and 7.2 s.
At full size the port now opens after 1.2 to 1.8 s, and shards have leaders at 2.2 to 2.5 s. The restart guard and the elections were never the problem.

## One means of warming up

The quick compiler, C1, needs about 2.7 CPU-s, and takes code from some thirty times its warm cost to two or three. The optimising one, C2, needs 10 to 15.
A power cut is a race to finish C1. Leading at the peak needs C2's code before the first request.

| At full size | `power-cut`: gap | `restart-at-peak`: after the first claim |
| --- | --- | --- |
| The cache, and 1,500 rehearsed sagas at once | 8.7 s | Not run |
| Neither | 9.1 and 9.2 s | p99 of 6.7 s |
| The cache, with every trained method compiled ahead (`AOTCompileEagerly`) | 10.4 s | p99 of 5.3 s, with survivors that were already overloaded |
| The cache, and 15,000 rehearsed sagas only while following | 7.9 s | A second at a fifth of the rate, with survivors that were already overloaded |
| The cache, and the training run in the node only while following (chosen) | 6.1 and 6.2 s, with all that follows | At 20,000 a second: one second with a p99 of 1 s, and a pass |

**Compiling ahead looked best, and we landed it** (1549f376). It needs no made-up load in the node: initialising Skald's classes is enough. On one node it matched the
rehearsal. On three it lost, because C1 then needs 5.9 CPU-s, and the methods that clients wait for are queued among thousands that nobody needs yet. It also gives hardly any of C2's code.
Our first full-size "eager" runs had no cache at all, since any `-XX:+AOT` flag turns ours off. They are the row "Neither".

The rehearsal's mock loop left out HTTP, Raft, the store and the caller, so 700 methods were still compiled at the first claim. The training runs the real ones, with the
profiles that the cache already holds. So `core.rehearsal` is gone, and one made-up load serves both to make the cache and to warm a returning node. The price is a second, temporary node in the
process for about 7 s, with two loopback ports and a scratch folder. It runs only when the shards log over 2 MB a second. An idle new cluster is therefore not warmed: one node that was given
2,000 checkouts a second at once had a p99 of 40 to 230 ms in its first second.

## Giving C1 the cores

C1's one thread got 0.3 to 0.55 of a core, beside four loops in the interpreter and two threads of C2.

| One node of 4 cores, at 0.4 of `power-cut` | gap | 429s |
| --- | --- | --- |
| The cache alone | 7.4 s | 198,000 |
| C2 at nice 10 | 6.2 s | 201,000 |
| Two threads for C1, four for C2 at nice 8, and a slow start | 6.8, 4.9 s | 152,000, 37,000 |
| Also `Tier0InvokeNotifyFreqLog=4` (not kept) | 5.5, 5.9 s | 79,000, 32,000 |
| Also `Tier2InvokeNotifyFreqLog=13` (not kept) | 5.3 s | 22,000 |

The slow start lets a trickle in, which shows the compiler every method, and doubles it each half second. The rest wait rather than being refused: cold nodes had been
refusing 27,000 checkouts a second. It goes by time and not by a window of open requests, since a saga that waits for a signal would hold its place. Doubling every 320 ms outran the cold code.
On three nodes of 2 cores at half scale, all the day's changes together took the gap from 21.7 s to 7.0, and the share that finished from 86% to 99.9%.

At full size, with a shortened run, the gap was then 6.2 s and the p99 from 10 s after the start was 203 ms. The whole workload passed, with 6.1 s and 30 ms.
The backlog has only just drained by then, so the margin is a second or two.

## Who leads

A cold replica stands last and claims nothing, if a peer said that it was warm when the replica started. It never hands a shard over for being cold, or the first node to get warm after a power cut would be given them all.
At first cold nodes claimed nothing from each other either. But after a power cut one shard in nine usually goes to the wrong node, and stayed there for 10 s, on a loop that led two. They now claim those at once.
A cold node is not judged slow: it was, and then sat out a probation.

## Catching up

A returning node fetched 10 s of log in 1.5 s, from two survivors that were nearly full. At 25,000 a second that tipped them into overload, with a p99 of 9 s, and so did three times the log's rate of growth, on a contended host.
At twice that rate, the worst second's p99 was 224 ms. We first took the overload for a stall, since final answers fell to 42 a second, but the driver turns to polling when it is short of connections.

At three times, the survivors read 250 to 770 MB a second for it, because
each shard reads through the others' entries. We did not change that, since smaller reads would cost more operations on disks that limit those. They now [share the page cache](five-copies-built.md#two-that-return).

A dead node's three shards go two to one survivor and one to the other, each to a loop that already leads one. Only more shards could even that out, and we did not try it.

## What is left

`restart-at-peak` still failed at 25,000 a second, with p99s of 308 and 195 ms in a shortened run. The first shard that came back filled its loop for two seconds, and 4,300 starts were refused.
The training can't warm the application's own code, and we suppose that C2 compiles much again when it meets that. The later two shards went almost unnoticed.
`dead-then-restart` passed with a gap of 3.5 s. `slow-host` passed early in the day, with p99s of 27 to 31 ms, and we changed nothing for it.

The last runs, of 110f8ae2, were on a host whose other tenants kept our cores waiting for 333 s, against about 20 in quiet runs. `power-cut` passed again, with 6.4 s and 34 ms.
`restart-at-peak` had p99s of 5.6 s and 114 ms. `slow-host` failed too, with a gap of 1.08 s and p99s of 241 ms before the fault, 134 during it and 68 after.
We did not find out whether the host or the day's changes caused that.

`restart-at-peak` later passed, once [the loops with shards served fewer clients](dealing-connections.md).
