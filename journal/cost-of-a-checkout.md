# What a checkout costs, and the attempt to halve it

The target for 0.2.0 was 50,000 checkouts a second on three nodes of 4 cores, from about 33,000. **We did not reach it.**
[Performance](../docs/performance.md) has the release's figures. This entry has the way there. [Speed](speed.md) is the same story for 0.1.0.

All runs are `checkout.json` from the independent driver. "Quiet" runs had a 32-core virtual machine to themselves. Even there, two searches
of one build differed by a tenth, so a gain of under 5% shows only as a share of a profile. Figures are single runs unless several are given.

## The machine sets the rules

| measured on a busy machine of the same kind | |
| --- | --- |
| A dependent load within 256 KB; within 2 MB | 5 ns; 17 ns |
| The same within 8 MB, 32 MB or 256 MB | 165 to 204 ns |
| Allocating 64 bytes | 4 ns |
| Sending a small packet on loopback, from the profile | about 18 µs, nearly half of it waking the receiver |

So the only cache that counts is the core's own megabyte. A checkout waits some thirty times, and by then all that it touches has left that cache,
and so has much of the code. The core alone, in one thread with no sockets, took 60 µs for a checkout. In a node the same code took about 110.

**Our wrong guess** was that allocation mattered. A checkout's 77 KB costs about 5 µs to allocate. Taking the core's share from 49 KB to 33 KB gained nothing that we could see.

## The floor

| µs a checkout, from a quiet profile at 263 in all | now | floor of this design, by estimate |
| --- | --- | --- |
| The kernel's sockets: two HTTP exchanges, and peers | 59 | 50 |
| Netty, HTTP, the gateway and TLS | 40 | 20 |
| Turns, of which JSON is about 22 | 84 | 45 |
| Sealing and indexing batches | 21 | 12 |
| The log's writer | 8 | 8 |
| Three stores, with compaction | 33 | 20 |
| Compiler, collector and the rest | 18 | 5 |
| **All** | **263** | **160** |

At the limit the nodes use about 10.2 of their 12 cores, so 50,000 a second needs about 205 µs. No row can give that alone.

## What each change gave

| change | before | after |
| --- | --- | --- |
| The leader caches objects' encoded rows across checkpoints (`RowCache`) | Steps' reads from RocksDB were 3.9% of CPU | 0.6% |
| A batch carries a checksum, so that followers need not unpack it to check it | 1.0% | Too small to show |
| The index touches the keys that it will compare, 64 at a time | Probes were 3.5% | 1.8% |
| Running sagas stay decoded, with their plan and input. Deadlines that are far off stay out of the tree of timers | Replies were 6.9% | 5.1% |
| One JSON parser and one generator for each thread | Reading 3.5%, writing 3.1% | 3.2% and 3.0%. The writer gained nothing in a node, though it allocates far less. |
| A loop writes 48 answers or calls in a round, not 12 | See below | |
| A fourth loop, with no shards, serves clients | 38,400 a second flat out | 45,100 |

In the same hours the runtime gained work of its own: it stores each call's request, derives keys that survive a restore, names the object in each journal entry,
times each handler, and schedules by cost. We did not measure those one by one. Together they cost about what the first five rows saved: with the first three and the
fifth, a search gave 33,012 a second for both 0.1.0 and the new build.

## Rounds and threads

Quiet searches, in steps of 6 s. The flat-out rate is the most that finished in any step.

| layout | passed | flat out | CPU-µs at the limit |
| --- | --- | --- | --- |
| 0.1.0 | 33,012 | 36,500 | 306 |
| Three loops | 33,012 | 37,100 | 303 |
| The same, with rounds of 3 ms and no limit on writes | 36,000 | 38,400 | 272 |
| Four loops and 12 shards | 31,612 | 36,700 | 339 |
| Three loops, and one for all clients | 37,594 | 45,100 | 286 |
| Two loops with six shards, and one for all clients | 30,272 | 36,500 | 297 |

Three loops were saturated while the fourth core was half idle, so the client loop is the largest gain. It takes half of the connections. With all of them it did no
worse on checkouts (a p99 of 93 ms at 38,000 a second, against 115 and 118), but a workload of small calls would then have had one core for its HTTP. Its rounds are spaced
in proportion to how busy it is: spacing them by 1 ms took a checkout from 278 to 262 µs at 31,000 a second.

With 12 writes a round, a cluster that was ramped to 31,000 a second fell into a lasting overload (a median of 3.2 s). With no limit and longer rounds it had a p99 of 83 ms.

## Letting turns gather, built both ways

A batch can't be sealed until the one before it has committed, so its turns could wait and then run together, while their code is in the cache. `70070bbc` does that.

| at 31,000 a second | p50, ms | p99, ms | CPU-µs |
| --- | --- | --- | --- |
| Turns run as they arrive | 28 | 83 | 314 |
| Turns gather | 43 | 104 | 278 |
| As they arrive, with a client loop | 25 | 114 | 301 |
| They gather, with a client loop | 37, 38 | 93, 85 | 262, 264 |
| The same, with at least 4 ms between commits | 55 | 129 | 264 |

We expected it to raise the limit, and it did not: searches gave 34,846 with it and 38,000 without. At the limit the loops batch by themselves, and what is left is the
cost of cold data, which no batching shares. It only trades latency for CPU below the limit, so we took it out.

## Light load

At 500 a second a checkout cost 5.7 ms of CPU, as it did in 0.1.0, although one follower now gets its entries in groups. In a profile, a fifth was the compiler, which
is still at work a minute after the start at that rate. Turns were 760 µs, twelve times their warm cost, and switching threads was about a quarter.

At 5,000 a second, at least 2.5 ms between commits, with gathering, took a checkout from 1.16 to 0.88 ms of CPU and the median from 9 to 16 ms. That still misses the target
of 0.6, so we kept the latency.

## Tried, with no clear gain

- Lowering the stores' threads to nice 12 or to the idle class, and giving loops short time slices. At 36,000 a second the p99s were 108, 111, 121 and 448 ms in the four runs that held, and
  two others collapsed, as did both runs with no change. All of those used the ahead-of-time cache with its profiles, which hid any difference. See [the warm start](warm-start.md).
- The parallel collector without compact headers, with gathering: 25,731 a second.

## Not built

- **Sending a step ahead of the saga's commit, and arming the charge.** They would take six commits to four, which helps latency and light load, but not the rows above. A safe version needs
  the later steps' messages logged with the start, a second copy of the early step on its channel, and a rule that makes an inherited call doubtful.
- **Building each checkpoint once**, on the leader, and sending the files. It would save about 6%.
- **A codec for plain records without Jackson**, about 5%, and **HTTP/1.1 without Netty's pipeline**, about 6%. Each would repeat a library.
- **Touching a parcel's rows together before its turns**, so that their cache misses overlap. It is the most promising, since misses are most of what is left.
