# The tails of the bad days

Figures are from three nodes of 4 cores, with other work on the machine's other cores. Each is one run.

## Scoring that flattered

| what it did | trouble | now |
| --- | --- | --- |
| The host's death only reported how many steps were accepted. | A cluster that refused them all would have passed. | They must be accepted, and in flight at the kill. |
| The provider counted whole seconds, and only after the kill. | A peak that straddles two is hidden. | Any 1,000 ms, for the whole fault. This showed 2.2 times normal after 09:00's outage, where nothing had looked. |
| Normal p99 meant twice normal. | Arbitrary. | The worst calm second, up to 1.5 times. A busy machine can now fail it by chance. |
| Undos were timed from a page of the journal every 100 ms. | Some 400 samples, from 30 instants, so their p99 was the worst instant's. | Every undo, read afterwards. |
| Checkouts sent to a dead cluster were waited for. | They then held all of the driver's connections, and new checkouts queued in the driver. | They are a series of their own, and one in 100 is waited for. |

Our first bound on a brown-out's refunds was 7,200, the calls that nine shards may have in doubt. Runs gave 8,278 and 8,883. The
reasoning was wrong, since that set turns over with each deadline and the minute spans two, so the bound is now twice that.
Nine in ten of the sagas that miss their deadline there do cost a refund.

## The flash sale at 20,000 a second

Only the first two seconds were slow (p99 432 and 169 ms, then 35 to 85), and each node's C2 took up to a core in them. The JVM's
log showed 30 sites deoptimised in the same tenth of a second, before the sale began: the scenario's first request for `/metrics`. It
runs through the HTTP encoder, `CompletableFuture` and a dozen JDK methods that the hot path shares. Nothing was compiled again while the
cluster was idle, so the sale met slow code.

| option | verdict |
| --- | --- |
| `PerMethodTrapLimit=0` | It left 3 sites. But the start-up rehearsal's best time for a saga went from 29 to 37 µs, for ever. |
| Keep the route off shared code | Most of the sites are in the JDK and Netty. |
| Read the metrics during the warm-up | Chosen, since monitoring does. This changes the benchmark and not the node: an unmonitored node still has two slow seconds if its first scrape meets a surge. |

The simulated provider's own pauses, 14 to 28 ms here and up to 112 ms in overload, also counted as checkouts' wait. With a young
generation of 48 MB they are 8 and 10 to 29.

## Undos at twice the capacity

With every undo timed, the p99 was 56 to 69 ms, and the first second set it. An undo waits for one and a half commits and a
hop, which is about seven rounds. In that second the hot shard's queue of reservations filled every 2 ms slice. Then, at 600 ms, all
12,000 waiting starts were refused in one tick.

| slice for new work | refusals begin | an undo's p99, ms | its p99 in the first second |
| --- | --- | --- | --- |
| 2 ms | at once | 62, 56, 69 | 82, 63, 110 |
| 2 ms, yielding the core after each round | at once | 61 | 77 |
| 500 µs | at once | 53, 43 | 67, 38 |
| **500 µs** | **gradually** | 40 | 43 |
| 250 µs | gradually | 40 | 37 |
| 500 µs, and 25 starts a batch instead of 28 | gradually | 40 | 43 |

The first gradual rule refused a lone request after 450 ms, which a move can take; nothing is now refused before 600 ms. Those sales lasted 5 to 7 s.
The whole scenario then gave 64 ms: its first overload also recompiles code for a second, and one later stall of 0.4 s had a p99 of 88. So the margin is not won.

Giving every kind of work 500 µs had a p99 of 47 ms, but some checkouts then waited 6 s, probably because calls were settled too
slowly and the pacer blamed the provider. Undos and calls keep 2 ms. What is left is a median of 16 ms, and a collection of 15 ms on each
node about once a second. Bounding the sockets read in each round might shorten the first, and was not built.

## 09:00 with a node killed

Nine leaders then share six loops, so three loops have two. Those are 90% busy, and end about 4 s after the others. A firing costs such a loop
about 11 µs: 42% to read the object, 20% to scan the timers, 15% for the handler, and the rest flat.

| firings a batch | slice | last firing, s | checkouts' p99, ms |
| --- | --- | --- | --- |
| 96 | 250 µs | 12.7, 15.6 | 126, 136 |
| 160, with smaller scans | 250 µs | 12.1 | 133 |
| 160 | 600 µs | 11.9 | 338 |
| 160 | 100 µs | 16.8, 14.9 | 143, 137 |

With no kill, 160 put the p99 at 122 ms, most of it in the first two seconds. We then tried 96 at first, and twice that once a burst is
4 s late. It fired no more a second, took the p99 from about 90 to 150 ms, and ended after 17.4 s with a kill, so it stays at 96. No setting met both targets on this machine. Reading ahead on another thread would relieve the three loops, but we estimate
that the two nodes need 68 of their 80 CPU-seconds either way, so it was not built. Cheaper firings are the way forward.

Spreading a round's writes, and [sending commits' frames ahead of its turns](admission.md#short-rounds-and-large-batches), helped more than any of those, since the rate is 96 for each commit.
In three runs within eight minutes:

| | last firing and checkouts' p99, calm | with a kill |
| --- | --- | --- |
| Writes spread | 6.7 s, 73 ms | 11.1 s, 117 ms |
| **And frames sent ahead** | 5.8 s, 59 ms | 9.6 s, 78 ms |
| And more firings in a batch that has been open for over 3 ms | 6.1 s, 86 ms | 8.8 s, 113 ms |

The machine matters more than any of it. Fifty minutes earlier, the build before these took 19 s, and 42 s with a kill. Its host was busy: ten minutes later the capacity was 16,000, a third of the usual.

## 09:00 with the cluster down

We had blamed the checkouts' p99 on the pacing of those from the outage. That is half of it. For the first ten seconds each node also gives
1.3 to 1.8 of its 4 cores to the compilers, while it takes in some 60,000 retried starts and fires the reminders.

| overdue firings a batch, and slice | last firing after health | new checkouts' median is under 100 ms, after the first firing |
| --- | --- | --- |
| **384, 2 ms** | 6.8 s | 13 s |
| 96, 250 µs | 14.8 s | 13 s |

Holding the reminders back bought the checkouts nothing, so they keep their share. The two runs had different pacers. A shard can't tell
a retry that never reached it from a new start, so new checkouts share the backlog until the retries are all in. Meeting 100 ms here
needs nodes that [start with compiled code](start-up-and-memory.md).

On a busy host, one node's compilers took over 20 CPU-seconds in the first 20 s of service, and its loops waited for a core for about a second in each. Touching the heap took
2.5 s before that, nearly all in the kernel.

In a later, slower run the retries took over ten seconds to get in, and the provider saw 1.72 times its normal rate. We suspect that they passed for lasting demand.

## While the dead node catches up

For about 15 s after a node that had missed 30 s came back, every checkout's median was 80 ms rather than 5. An unrelated process's syncs went from 0.3 to 4.4 ms for just that
time. The three nodes shared one disk, so its catching up slowed the survivors' logs. We did not find which of its writes did that, and did not change it.

## 300,000 waiting, with no limit

A backlog drains on its own shards' spare 0.38 of normal, which is 13 minutes at 3,000 checkouts a second. We raised the load to 15,000 to make that
200 s, and it did. But on that day's machine it was more than two nodes could carry, so 14% of new checkouts were refused meanwhile.

## 300,000 in flight, at 25,000 a second

Simulated, by `bin/simulate --host-death 3 --loops 16`, and the same with `--limit 37500`. Each run is one seed, and took nine minutes of CPU in a heap of 24 GB.

The provider takes 12 s over every request, a repeat included, and never recovers. Its time-out is 15 s, and the checkouts' deadline is 30 s. There are 48 shards on three hosts, so the one that dies
takes 100,000 charges with it, and the permit server. No host of three can have all 300,000: that needs a provider that takes 36 s. Work takes no time, so this shows the rules and not the CPU that they need.
It counts the checkouts from 13 s before the death until 15 s after. A refused client does not come back.

| declared limit | in flight at the death | accepted | refused | missed their deadlines | most calls in a second |
| --- | --- | --- | --- | --- | --- |
| none | 300,068 | 649,564 | 50,436 | 0 | 35,023 |
| 37,500 | 299,977 | 637,976 | 62,024 | 0 | 36,011 |

It failed badly at first. These runs have one shard on each host, at the same load for a shard (`--checkouts 1560`, and `--limit 2340`). Each row adds to the one before.

| change | missed, with no limit | missed, with the limit |
| --- | --- | --- |
| None | 18.5% | 19.9% |
| A new leader's windows start as wide as the calls that it inherits | 0.3% | 2.7% |
| Held-back steps get a window of a quarter of the new calls in flight | not run | 7.2% |
| Sagas are refused for retries' sake under a limit too, and a retry must begin a call's length before its deadline | 0 | 0 |

- **Windows double in a round trip, which is too slow when that is 12 s.** A new leader began with 64 retries and 512 new calls, where the last had had 6,200.
- **The survivors had the same trouble.** Steps that waited out the change of permit server were held back, behind a window of 64. Mending that alone made it worse, since they then took permits from the retries.
- **A retry counted as in time if it could begin by the deadline.** They waited 18 s, and then took 12. A new leader has seen no call end, so it takes their length from Little's law: the calls that it inherits, over the normal rate.

The simulated store scanned all its rows for expired ones each second, which was over half of a run's time. It now remembers its earliest expiry.

## Figures of earlier releases

Each row is one run at 1d5acfc3, shortly before 0.2.0, on a quiet machine. A *gap* is the longest time that a write to any of 64 probe objects took.

| scenario | result | target |
| --- | --- | --- |
| A flash sale, with 5,000 checkouts a second on one item | p99 23 ms, and it sold out exactly | met |
| 10,000 checkouts and 80,000 events a second, and 800,000 reminders at once | p99 93 ms | met |
| Two nodes die in turn, under 3,000 checkouts a second and a slow provider | gap 0.3 s; p99 1.6 s over the run | met |
| One node stays dead, and another restarts | gap 5.7 s; p99 13 s over the run, and 18 ms from 12 s after the second fault | gap of 6 s: met |
| Nodes pause for up to 8 s, and the provider is late and loses replies | gap 0.8 s; p99 4.0 s over the run | met |
| One host of five runs 30% of the time, under 10,000 checkouts a second | p99 27 ms before, 29 ms from 5 s in, and 77 ms after its return | met |
| An empty disk, then an old disk, then all nodes die for 1 s | gaps of 0.2, 0.2 and 5.8 s | met |
| 10,000 checkouts a second triple for 10 s | p99 155 ms | 150 ms: **missed** |
| The same load rises sixfold for 4 s | all finished, some after 7 s; p99 49 ms from 6 s later | met |
| 2 million reminders at once, while a node dies | each fired once, the last after 11.9 s; checkouts' p99 320 ms | 10 s: **missed** |

### A host's death

This was measured on 0.3.0, whose pacing has since been [replaced](pacing-by-faults.md).

When a host dies with a backlog of charges, 0.3.0 misses far fewer deadlines, and pays for that with more refusals and longer waits. It misses the target of 1.5 for the provider's peak more often.
d5b40d9 and 29882244 took turns on the same kind of machine, and every run passed its audit:

| `host-death`, each of three runs | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| The provider's peak, over its normal rate | 1.52, 1.33, 1.14 | 1.55, 1.16, 1.66 |
| Sagas of the backlog that missed their deadlines | 987, 918, 1,034 | 2, 734, 0 |
| Other sagas that missed theirs | 867, 953, 818 | 0, 53, 32 |
| New checkouts that finished during the drain, % | 96, 96, 97 | 80, 91, 82 |
| p99 of a fourfold burst after the drain, ms | 14, 17, 17 | 8,028, 20, 6,783 |

The two slow bursts came about 50 s after the kill, and all the others about 100 s after it.

```sh
taskset -c 12-19 bin/skald bench host-death --scale 0.1 --backlog charges --cpus 0-3:4-7:8-11 --seed 175594776
```
