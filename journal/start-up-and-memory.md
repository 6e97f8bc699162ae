# Start-up, warm-up and memory

Figures are from one 32-core virtual machine on JDK 25, with builds and tests on its other cores, and are single runs
unless several are given. The load was a small open-loop checkout driver that stayed warm while the cluster restarted.
"116/521" is a p50 and a p99 in milliseconds.

[Warm start](warm-start.md) later replaced the verdicts here on the AOT cache and on touching the heap.

## Memory

The setting used to be the heap, with caches and buffers on top: 22 GB resident for 16 GiB. Half of the heap was touched at
the start, and on large nodes pauses averaged 280 ms as they faulted in the rest.

| option | verdict |
| --- | --- |
| Keep the meaning, and document a factor | The number that an operator has is the machine's or the container's. |
| A cgroup limit, with `MaxRAMPercentage` | Not built: it counts the page cache too, and `up` has no cgroup. |
| `MaxDirectMemorySize` as a hard stop | Not built: it turns a few MiB too many into a halt, on all nodes at once. |
| Divide the setting in one class, which the node and the launcher both ask | Chosen: `node.config.Memory`. |

The systemd unit had its own copy of the flags, which had already drifted. It now runs `skald node`, which costs a second,
short JVM (0.4 s). A file of flags written by `init` would not follow an edit of `memory`, nor know the host's JDK.

With 40 million wallets and 3 million items stored:

| `memory` | load | peak resident, MiB | pauses, mean / longest | three nodes healthy after |
| --- | --- | --- | --- | --- |
| 2 GiB, 4 cores | Storing them all, in 47 s | 1,620 | 7 / 55 ms | |
| 2 GiB, 2 cores | 5,000 checkouts/s for 50 s | 1,690 | 10 / 48 ms | 2.8 s |
| 8 GiB, 4 cores | 20,000/s for 50 s | 6,561 | 8 / 21 ms | 6.2 s |
| 16 GiB, 4 cores | 20,000/s for 33 s; the cache was not yet full | 12,014 | 16 / 31 ms | 6.9 s |

At 2 GiB, beside the heap's 1,024 MiB, the collector's tables took 57 to 74, direct buffers 90, and classes, code and stacks
about 90. We expected malloc's arenas to matter, but trimming them gave back only 45 to 60 MiB at either size, so they are
left alone. The share for frames and connections is idle in such runs. Tens of thousands of HTTPS connections were not measured.

**A mistake.** We first set the initial heap with `InitialRAMPercentage=100`, so that a user's `-Xmx` would need no `-Xms`.
That leaves the minimum low, and G1 gave two thirds of the touched heap back within a second. Pauses of 110 to 260 ms followed at 8 GiB.

## The start

A restart on 4 cores took 1.8 to 2.1 s and 4.0 s of CPU; the 5 to 9 s seen earlier did not recur. From the class-loading log:

| part | took | change |
| --- | --- | --- |
| Touching the heap | 0.15 s to 1.3 s for 2 GiB, the latter presumably where the host had not backed the pages | None. It is what makes large nodes slow to start. |
| Configuration and the application's model (Jackson) | 0.45 s | None. |
| TLS | 0.85 s | Netty read the key with Bouncy Castle (777 signed classes), and ran PBKDF2 for a key store that is never saved. Both are gone. |
| Unpacking and opening RocksDB | 0.25 s | Runs beside TLS. Keeping the library would save under 0.2 s, and need a check for stale or torn copies. |
| Metrics | 0.2 s | Runs beside both. |

That took the CPU to 3.3 s. Three nodes of 2 GiB, started together on 2 cores each, went from 2.6 to 3.1 s to 2.0 to 2.9 s.

| cache | result | verdict |
| --- | --- | --- |
| `AutoCreateSharedArchive` | Listening after 1.1 to 1.3 s instead of 1.5 to 1.8, and healthy no sooner. | It is written only at a clean exit, and is void after an upgrade, so it misses most restarts that matter. |
| An AOT cache with profiles, trained on Tidewell under load (62 MB) | Healthy in 2.2 s instead of 2.8, and see below. | It needs a training run, with load, for each class path. Only the application's owner can supply that. |

## The first seconds

**Most of the 4 s tail was not the compiler.** A cold channel waits over 200 ms, the [pacer](pacing-by-modes.md) took that for
an outage, and with no normal rate yet it allowed 10 calls a second. The p99 stayed at 3 to 5 s for 12 s while the median was 20 ms.
The runs below had pacing off. Nor is it class loading: a profile of the first two seconds is flat, in
interpreted and profiling code, with C2 taking nearly as much CPU as the loops.

On 4 cores, at 2,000 a second from a cold start, and then 15,000:

| flags | 0 to 2 s | 2 to 4 s | 4 to 6 s | at 15,000, after 8 s of it |
| --- | --- | --- | --- | --- |
| Default | 116/521 | 18/183 | 11/32 | 13/45 |
| The AOT cache | 43/502 | 16/30 | 12/21 | 15/48 |
| Compilers at nice 10 | 86/342 | 21/42 | 11/30 | 11/34 |
| C1 only | 10/198 | 10/39 | 9/18 | 28/88 |

Nice compilers look good there, but on 2 cores they starve: the p99 at 5,000 a second was still 1.9 s after 10 s, against 161 ms.
C1 alone can't hold 15,000 a second on 2 cores.

C2's time goes to a few dozen methods into which it inlines 5 to 10 KB of bytecode, such as `Exchanges.channelRead`,
`ObjectEngine.apply` and `SagaEngine.start`. It does not thrash: in 40 s no site deoptimised more than ten times, and few large methods
were compiled twice. To compare flags despite the noise, each node of one cluster got different ones, in three rotations:

| `InlineSmallCode`, `FreqInlineSize`, `MaxInlineLevel` | C2, CPU-s | loops at 28,000/s once warm, CPU-s |
| --- | --- | --- |
| Default | 10.8, 9.9, 9.0 | 33.9, 35.0, 33.8 |
| 1000, 100, 9 | 5.3, 5.1, 5.2 | 34.1, 36.4, 35.3 |
| 500, 50, 6 | 3.3, 3.9, 3.9 | 37.5, 37.2, 36.7 |

Five seconds saved once is not worth 3% for ever. Turning uncommon traps off (`PerMethodTrapLimit=0`) showed no gain beyond the
noise, nor did `Tier3DelayOn=1`. Tripling C2's thresholds cut its work in the first 4 s from 4.3, 4.3 and 6.0 CPU-s to 1.4,
2.1 and 3.0, but must leave a lightly loaded node in slow code three times as long. So the compilers keep their defaults.

## Two cores

The p99 of 300 ms at 5,000 a second was warm-up. C2 needs 12 to 17 CPU-s, which is a third of such a node for its first
20 s. With 2 GiB, the range of the p99 over periods of 2 or 3 s:

| loops | shards | 5,000/s: under 100 ms from | 5,000/s after 18 s | 10,000/s | 15,000/s |
| --- | --- | --- | --- | --- | --- |
| 2 (default) | 9 (default) | 15 s | 40 to 152 | 55 to 113 | 86 to 144 |
| 1 | 9 | 9 s | 23 to 84 | 39 to 123 | 106 to 213 |
| 2 | 6 | 9 s | 22 to 62 | 29 to 73 | 68 to 89 |
| 1 | 3 | 12 s | 29 to 81 | 22 to 66 | 90 to 226 |

Three leaders don't divide between two loops. One loop leaves a core for the compiler and checkpoints, but saturates
sooner. `init` can't know the nodes' cores, so the defaults stay, and the manual recommends six shards. With 43 million
objects, the default shape's p99 at 5,000 a second was still 270 to 460 ms after 20 to 50 s, while compactions ran.

## Where it ended

At `95d81f5`, with default flags, in one run each:

| | before | after |
| --- | --- | --- |
| `bench wide --only start-up`: all three nodes killed, then healthy in | 5 to 9 s | 2.1 and 2.4 s |
| The first 3 s at 500 a second, p99 | 594 ms | 81 ms |
| The first 3 s at 5,000 a second, p99 | 4 s | 614 ms |
| The independent driver at 5,000 a second, on 2 cores and 2 GiB, p99 | 300 ms | 62 ms |

The earlier figures are from another hour of the same busy machine. The later ones include the pacer's fix and a checkout
of six commits instead of eight, which probably did more for these tails than anything on this page.

## A leak that only growth showed

In `bench grow --nodes 12`, a node halted for want of heap in one run of two. A histogram showed 26 replicas on a node that held 9. A
replica's share of the log outlives it, and kept its listener: so the replica, its batches, and its store's filter off the heap. With the listener
cleared, two nodes' live heaps fell from 113 and 79 MB to 38 and 37. The halt itself was probably [a false alarm](application-mistakes.md), which the leak had made likely.
