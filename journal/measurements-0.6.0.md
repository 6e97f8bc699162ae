# Measurements of 0.6.0

This was that release's page on performance.

On three nodes of 4 cores, Skald finishes **49,500 to 51,700 checkouts a second** with a p99 of at most 100 ms, in three searches in steps of 8 s. Release 0.5.0 took turns with it, and finished 41,600 to 45,400. Through the Java client, with HTTP/2 to the provider, one sweep of an earlier build reached 66,000.
Over longer runs at that rate, the p99 is often higher.
No run on this page broke a promise, but [several targets for speed are missed](#targets-that-are-missed). [Sizing](../docs/sizing.md) has the figures for separate machines.

## Checkouts

![The p99 against the offered rate](plots/rate-0.6.0.svg)

| checkouts a second | p50, ms | p99, ms | CPU-µs a checkout, on all three nodes |
| --- | --- | --- | --- |
| The searches' highest: 49,474; 51,664; 51,664 | 38; 34; 37 | 97; 71; 81 | 222; 210; 208 |
| 500, three runs | 7.3; 8.1; 8.2 | 16; 17; 17 | 4,904; 5,279; 5,337 |

A checkout costs more at a light load, because fewer of them share each commit.
If yours will stay light, `init --shards 1` more than halves the CPU and the wait. Raise `shardsPerNode` well before it grows, since splitting under load is slow.
The journal says [where the CPU goes](checkout-roofline.md#with-a-core-for-each-loop) and [what limits the rate](a-core-for-each-loop.md), and times [every other path](every-other-path.md).

Leave room below the highest rate. A new cluster that is offered it at once can fall seconds behind, and refuse starts with 429, until its code is compiled.
Clients that then poll for outcomes add to the load, so it may not catch up until the rate falls.

## Method

The application is [Tidewell](../docs/tidewell.md), with default settings: three copies, synced before any acknowledgement. The nodes and the driver (12 more cores) shared
one 32-core AMD EPYC virtual machine and its disk, on JDK 25. Requests used HTTP/1.1 and were sent at random times, whether or not earlier ones had been answered.
A checkout's wait runs from its intended send to its end, less the payment provider's own time. Every run was audited.

The figures come from an independent driver that is not in this repository. The repository's [own benchmarks](../docs/verify.md#benchmarks) have the same mix of checkouts,
and similar bad days:

```sh
taskset -c 12-19 bin/skald bench checkout --sweep --cpus 0-3:4-7:8-11
taskset -c 12-19 bin/skald bench SCENARIO --cpus 0-3:4-7:8-11
```

## Bad days

Each scenario ran once, unless it has several figures, on builds from shortly before this release. Those with a star shared their machine with other work. A *gap* is the longest time that a write to any of 64 probe objects took.
The *peak* is the payment provider's busiest second, over its normal rate. Its ceiling is 1.5 after one host's death, and 2 after a longer outage.

| scenario | result | target |
| --- | --- | --- |
| A flash sale, with 5,000 checkouts a second on one item | p99 26 ms | met |
| Two nodes die in turn, under 3,000 checkouts a second and a slow provider | gap 0.5 s; peak 1.38 | met |
| One node stays dead, and another restarts | gap 2.9 s; peak 1.41; p99 25 ms from 12 s after the second fault | met |
| Two of five nodes with five copies die for 30 s, under 5,000 checkouts a second | gap 0.3 to 0.4 s; p99 65, 94 and 122 ms from 7 s after, with their return | 100 ms: **missed once** |
| A node dies and returns, under 25,000 checkouts a second* | gap 0.5 to 1.1 s; p99 0.16, 7.1 and 7.7 s from 5 s after the death, and 1.1 to 3.4 s later | 100 ms: [**missed**](warming-up-by-load.md#the-last-runs) |
| All nodes die for 3 s, under 5,000 checkouts and 20,000 events a second* | gap 6.9, 7.1 and 7.6 s; peak 1.9; p99 78, 273 and 327 ms from 10 s after the start | 7 s and 100 ms: **missed** |
| Nodes pause for up to 8 s, and the provider is late and loses replies | gap 0.9 s | met |
| One host of five runs 30% of the time, under 10,000 checkouts a second | p99 39, 27 and 28 ms before, from 5 s in, and after its return | met |
| An empty disk, then an old disk, then all nodes die for 1 s | gap 5.1 s | met |
| 200,000 reminders at once, while a node dies | each fired once, the last after 0.8 s | met |
| 10,000 checkouts a second triple for 10 s | p99 60 to 94 ms in the first 8 s of four unaudited runs; 97 to 466 in four audited runs on other machines | 150 ms: [**missed at times**](surges.md) |
| The same load rises sixfold for 4 s | all finished; p99 22 ms from 6 s later | met |
| 10,000 checkouts a second, with a slow provider | p99 22 ms | met |
| A fifth of Tidewell's peak* | p99 122 to 136 ms; reminders within 1.2 s | met |

On nodes of two cores at 70% of their flat-out rate, two nodes can't carry the load, and the targets are missed. These are single runs on a contended machine:

| `skald bench` | result | target |
| --- | --- | --- |
| `return`, at 13,100 checkouts a second | Survivors were even after 1.1 s. The node led again 46 s after its start, with a p99 of up to 12 s and 317,000 refusals. A restart of all was not normal after 30 s. | 150 ms, no refusal, and 15 s |
| `nine-oclock --variant kill --load 0.7`, at 11,700 | The last of 2 million reminders fired after 40 s, and 55% of checkouts finished meanwhile. | 20 s, and 99% |

A host's death with 300,000 steps in flight has [only been simulated](bad-days.md). If a service can't take such peaks, [declare its rate](../docs/actions.md).

## Targets that are missed

Besides those above, this release misses these:

| | target | measured |
| --- | --- | --- |
| The highest rate with a p99 of 100 ms | 55,000 a second, and 80,000 through the Java client | 51,664 at best, and 66,000 |
| The [archive's](../docs/backup.md#the-continuous-archive) cost, flat out | 5% of the rate | 7% |
| CPU, p50 and p99 at 500 a second | 2.5, 5 and 12 ms | 5.3, 8.1 and 17 ms |
| 25,000 checkouts and 200,000 events a second, and 2 million reminders at once | p99 of 250 ms; reminders within 10 s | [Overloaded](the-whole-peak.md). At four fifths of it, one unaudited run gave 190 ms for checkouts, 276 for events and 7 s, with nothing refused |

[Sizing](../docs/sizing.md#targets-that-are-missed) lists those on separate machines. The journal explains [what a checkout costs](cost-of-a-checkout.md).

## Other systems

DBOS 1.1 on PostgreSQL 18 took turns with an earlier release, on the same cores and with the same driver. It finished 1,288, 1,600 and 1,600 checkouts a second.
It had a primary and two standbys, of which one had to sync.

## Not measured

This release has no figure from a quiet machine for any of these:

- The highest rate through the Java client, and any highest rate held for five minutes.
- Most scenarios of `skald bench` at full size, among them `copy`, `backlog`, `upkeep` and the large backlogs of `host-death`.
- Long runs on three nodes, such as `checks/scale/endure`.
- Nodes of 2 cores and 2 GiB, and an idle cluster's CPU and memory.
