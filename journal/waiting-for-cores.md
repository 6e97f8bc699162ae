# Waiting for cores

## The problem

The highest rate was [bound by latency](tuning-the-engine.md#what-binds-it) while a quarter of the CPU stood idle. A node of four cores has six busy threads, and the kernel's own counts showed them queueing:
the log's writer ran 17% of the time, and waited for a core 21%. Each of a checkout's six commits waits for that thread on two nodes.

## How we measured

Earlier comparisons gave each setting its own cluster, and the noise between runs hid everything. This time one warm cluster took 39,000 checkouts a second, and changed its settings every 3 s, twice round.
A probe took the mean time from a saga's start to its charge, which is four commits, and is far steadier than a p99. The p99 below is the median and the worst of ten half seconds.

The probes were scaffolding, and are not in the repository. Settings of the kernel were changed from outside, thread by thread.

## Options

Each table is one run, so compare only within it. The first setting of a run also bears the end of the warm-up.

| with half the connections on the clients' loop | to the charge, ms | a commit, ms | p99, ms |
| --- | --- | --- | --- |
| As it was | 25.1 | 2.90 | 83; 122 |
| **The writer has a slice of 100 µs** | 21.3 | 2.57 | 65; 85 |
| That, and short slices for the loops | 22.6 | 2.60 | 70; 91 |
| Those, and stores in the batch class at nice 5 | 21.0 | 2.52 | 69; 81 |
| The writer's slice, and stores in the idle class | 19.5 | 2.42 | 57; 66 |
| Each shard loop pinned to a core, and all else to the fourth | 19.9 | 2.50 | 57; 70 |

| with all of them there | to the charge, ms | a commit, ms | p99, ms |
| --- | --- | --- | --- |
| No other change | 17.3 | 2.15 | 53; 60 |
| **The writer's slice** | 15.9 | 1.96 | 47; 54 |
| That, and stores in the idle class, while they were busier | 16.4 | 2.05 | 48; 51 |
| Those, and rounds spaced by at most 0.8 ms in place of 1.5 | 14.9 | 1.85 | 44; 49 |

- **Keeping clients off the shard loops gained most.** We had tried it twice before, and lost it in the noise. The shard loops saved 29% of a core, and the clients' loop took only 13 more.
- **The writer's slice** gains 8 to 15%. Since Linux 6.12 any thread may ask for a short slice, and then takes a core as it wakes. Its share of the CPU does not change, so nothing can starve.
- **The idle class for stores was refused,** though it cut the tail. They are Java threads, so on a machine that others keep busy, a collection would wait until one of them got a core. A thread without privileges can't leave that class again.
- **Pinning was refused.** With all connections on the fourth core, the stores starved there, and the p99 reached a second. It would also suit only a node that has its cores to itself.
- **Closer rounds** cost 5% more CPU on the loops, which is what runs out next.

These gained nothing that we could tell from the noise, or lost:

| option | result |
| --- | --- |
| Calls to services leave from the clients' loop: half, all, or those of a busy loop | p99 77 to 80 ms against 68. Handing over costs what it saves. |
| 12 to 200 socket writes at the end of a round, in place of 48 | Nothing. |
| Rounds of turns of 0.4 or 2 ms, in place of 1 | Nothing. |
| Sealing a batch while turns wait | p99 77 against 67. |
| No write ahead of a round's turns | A commit took 3.2 ms against 2.6. |
| No spacing of rounds | A commit took 2.0 ms, for 14% more CPU on the loops and the same p99. |
| LZ4's acceleration of 6 | Batches shrink to 47%, not 41%. That run was overloaded, so its times say nothing. |

## Inlining, again

Nodes of one cluster had different flags, on two cores each. `C2` is the optimising compiler's CPU in the first minute.

| `InlineSmallCode`, `FreqInlineSize`, `MaxInlineLevel` | the loop's CPU | C2, s |
| --- | --- | --- |
| **1000, 100, 9** | 100% | 13.5 |
| 1000, 100, 20 | 102% | 13.5 |
| 1000, 325, 15 | 101% | 24 |
| 2500, 100, 15 | 98% | 16 |
| 2500, 325, 15, the JVM's own | 97% | 30 |

We had guessed that the depth was the cheap part, since tiny methods show in the profile. It gains nothing. With the JVM's own limits, a power cut's gap was 7.1 s and a restart at the peak left a p99 of 1.8 s, so ours stay.

## The gain

Searches for the highest rate took turns on one quiet machine:

| | checkouts a second | CPU-µs at that rate |
| --- | --- | --- |
| 0.3.0 | 17,492; 19,075; 17,492 | 558; 522; 555 |
| Before (bd39e769) | 41,602; 45,367; 43,444 | 218; 192; 201 |
| With the writer's slice and [the new dealing of connections](dealing-connections.md) (0c97b06d) | 43,444; 47,376; 45,367 | 209; 195; 201 |

Each pair gained one step of the search, or 4%, which is within the spread between pairs. The latencies above had led us to expect three or four times that.
Two searches on another machine gave 38,149 and 47,376. The first lost 17 CPU-seconds to its neighbours.

## The trap above the top rate

Three runs climbed to 44,000 a second within 26 s of a cold start. All fell behind on the way, and none caught up. Once the driver's connections are crowded it polls, and each checkout becomes several requests.
The nodes then used 94% of their cores, and started 43,000 to 50,000 a second with waits of seconds. So a cluster recovers only when its load is well under its highest rate.

We could not show the trap on a small cluster. Three nodes shared two cores, and clients on 3,000 connections polled every 20 ms, obeyed `Retry-After` and gave up after 10 s.
After 8 s at 20,000 sagas a second, of which about 11,000 ended, the load fell to 8,500, and the backlog was gone in 12 s. The driver had only two cores, so it may have been the limit.
