# The speed of a checkout

All figures are `checkout.json` from the independent driver, on three nodes of 4 cores of one 32-core virtual machine.
"Quiet" runs had that machine to themselves, and alternated with the commit that they are compared with. "Busy" runs
shared it with builds and simulations, and are good only for profiles.

## The baseline

`81b2f8e` is the first commit that did the whole job. Its `--find-max` figure was **14,672 a second** on the busy
machine. On quiet ones it gave 5,746, 16,971 and 20,182 (from 12,000, in 6 s steps) and 9,935, 12,338 and 16,000 (from
8,000, in 8 s steps). The spread is the tail's: one step with a p99 just over 100 ms sends the search down for good.

## Steps

| commit | change | quiet `--find-max` | CPU-µs a checkout there |
| --- | --- | --- | --- |
| `81b2f8e` | Baseline. | 9,935, 12,338, 16,000 | 606 to 847 |
| `583ddaa` | Followers fold batches at the checkpoint; LZ4; slabs; huge pages; one Bloom filter for each store. See [rows and batches](rows-and-batches.md). | 24,000, 24,000, 33,941 (6 s steps) | 305 to 408 |
| `62992ce` | Three loops on four cores; one checkpoint at a time; a fixed, touched young generation; less work for each row. | 26,908, 26,908, 28,100 | 323 to 355 |
| `10c5784` | Fixes from the review, some on the hot path. The search began at 7,000, so its steps differ. | 25,676, 23,545, 25,676 | 357 to 386 |
| `1319ae7` | [Six commits instead of eight](own-messages.md). Alternated with `b26329e`, which gave 28,989, 31,612 and 31,612 on that machine. | 26,583, 31,612, 31,612 | 305 to 348 |
| `95991aa` | [Paced compaction](background-work.md). Alternated with `719885b`: 28,284, 22,776, 29,536. | 29,536, 36,680, 33,636 | 279 to 335 |
| `4429c9c` | Alternated with the baseline, which gave 6,771, 15,422 and 18,340. The first pair met a busy host. | 23,784, 32,210, 32,210 | 299 to 381 |
| `16920f1` | [Batches that grow when commits are slow](admission.md). Alternated with DBOS, while short builds ran on other cores. | 33,856, 33,856, 29,730 | 260 to 322 |

`9037975` alternated three times with `3e8c7f1` at 25,000 a second: p99s of 127, 64 and 47 ms against 105, 51 and 90. At 500 a second their
medians were 10.2, 6.1 and 5.8 ms against 6.6, 5.8 and 8.8. So the host's drift hides any difference.

Machines differ by more than most steps do: `b26329e` is `10c5784` with a few fixes. So only alternating runs compare.
Until `95991aa`, nearly every search had one step, after about a million checkouts, with a p99 of 300 ms or more at a rate
that had just passed. That was the first compaction.

With even keys, `95991aa` gave 33,636, 32,210 and 33,636 against 35,125, 28,284 and 29,536 for `a670e27`. The later commit's slow runs
met a busier host, so we can't tell whether the rehearsal at start-up, or another change between them, costs anything.

## Loops and shards for each core

We began with a loop and a shard for each core, as the design said. `cddd52a` has three of each on four cores. Quiet
runs at 27,000 a second, alternating with `c43e111`:

| | p50, ms | p99, ms | CPU-µs |
| --- | --- | --- | --- |
| Four loops, 12 shards | 54.6, 37.8, 40.0 | 174, 130, 107 | 369 to 376 |
| Three loops, 9 shards | 30.1, 30.6, 30.0 | 115, 116, 100 | 347 to 348 |

The p99s overlap, but the medians don't. A checkout crosses some thirty rounds of several loops, so any loop that
waits for a core delays nearly all of them. Histograms inside a busy run at 25,000 a second showed it: with two
checkpoints building beside three loops, a round's p99 was 2 to 3 ms and a step's 43 to 52 ms; with one, 1.1 ms and 27 to 32 ms. Four
loops with the builders at nice 15 were no better than before (p99 161 ms). We took three loops and one builder.

## The collector

The heap is now divided as [start-up and memory](start-up-and-memory.md) says.

| setting (busy runs) | result |
| --- | --- |
| G1 with a 20 ms goal | It shrank the young generation to 3 pauses a second on each node, of 16 to 20 ms each. |
| G1, a quarter of the heap young, tenured after one collection | One pause a second, of 6 ms when quiet. Chosen. |
| Parallel, 400 MB young | 41 ms pauses. |
| ZGC | No pauses, but 9% more CPU; twice it was swamped at 25,000 a second. |

Touching the heap at start-up removes first pauses of 75 to 130 ms. It can add 2 s to a start, where the host has never
backed those pages.

## Wrong guesses

- **AVX-512.** Key comparison was 8% of a profile, and we suspected its intrinsic. `-XX:UseAVX=2` changed nothing. It was
  cache misses.
- **CPU for each checkout measures efficiency.** Below saturation, loops spend what is saved on smaller batches: at 500
  a second, a checkout costs 8 ms of CPU.
- **The file table.** Linux stalls socket creation for about 25 ms each time it doubles a process's table, which we
  measured, and nodes now grow it at start-up. It was not the main cause of the first burst's slow two seconds: the flash
  sale's p99 at 20,000 a second only went from 309 to 236 ms. The compiler is the next suspect, since it still uses a third
  of a core when a new kind of load arrives.
- **Smaller steps for a burst of schedules.** 96 firings a batch instead of 192 took 12.3 s for two million, against 9.8,
  and checkouts' p99 only fell from 215 to 179 ms. The loops are saturated either way. What helped was
  [cheaper firings](background-work.md#bursts-of-schedules).
- **Allocation.** A checkout allocates 77 KB, and we hoped for one culprit. Jackson's parsers and writers are a quarter,
  the slabs a sixth and frames an eighth; the rest is under 3% apiece.

## The floor

An in-memory server that stores nothing spends 90 µs on a checkout's two HTTP exchanges. Three replicas' stores add
about 3.5 rows at 4 µs each, or 42 µs. Handlers' JSON is about 20 µs. So the floor of this design is near 150 µs, and
at the latency limit we are at 280 to 305 on such a machine, about twice that. The difference is peers' sockets and TLS, the log, and
the rows that die young. Apart from the kernel's 28%, the profile is flat, so the aim of 50,000 a second needs many small gains, or a faster host:
one did 45,000, at 221 µs.

## Overload

Admission is a quota of starts for each commit, which needs no estimate of capacity: as the loops fill, commits slow
down, and the rate of starts settles at what can be finished. With 64 starts a batch and twice the capacity offered, an
undo's p99 was 132 ms. So the quota became generous (112), and a quarter of that while the queue stood, in a cluster of
[up to six nodes](separate-machines.md#a-hundred-hosts).

| starts a batch in overload | finished, of the capacity | an undo's p99 in the flash sale |
| --- | --- | --- |
| 24 | 89.6% | 40 ms |
| 28 | 101% | 70 ms |

These are single runs, and the undo's figure rests on under 300 samples. A refusal is not free: it costs the two socket
calls that are a quarter of a checkout.

The smaller quota used to begin along with the refusals, after 600 ms. That is a twentieth of a 12 s sale, and so enough to
set its p99. It now begins after 60 ms. [The tails of the bad days](bad-days.md) has the later steps, and
[admission](admission.md) tells how that rule made a cluster collapse.
