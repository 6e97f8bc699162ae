# The measurements of 0.1.0

These are the manual's pages on performance and sizing as they stood for release 0.1.0 (7d805d3). Release 0.2.0 replaced the replication, the scheduler, the
pacing of calls and the network between nodes, so none of these figures describes it. They are kept for comparison, and because some were never measured again.
[Performance](../docs/performance.md) and [Sizing](../docs/sizing.md) have the current figures.

## Performance

Figures are for Tidewell on three nodes of 4 cores, with default settings: three copies, synced before any
acknowledgement, through the HTTP API. The nodes and the driver (8 more cores) shared one 32-core AMD EPYC virtual machine
and its disk, on JDK 25. Load is open-loop, every run is audited, and a checkout's wait runs from its intended send to its
end, less the provider's own time. [Verifying and benchmarking](../docs/verify.md#benchmarks) defines the terms and scenarios.

```sh
taskset -c 12-19 bin/skald bench checkout --sweep --cpus 0-3:4-7:8-11
taskset -c 12-19 bin/skald bench SCENARIO --cpus 0-3:4-7:8-11
```

### Checkouts

The highest rate with a p99 of at most 100 ms, in three searches of 8 s steps. Skald and DBOS alternated, while short builds ran on other cores. These come from an
independent driver that is not in this repository, with the same mix as `bench checkout`.

| | checkouts a second | median | CPU-ms a checkout |
| --- | --- | --- | --- |
| Skald | 33,856; 33,856; 29,730 | **33,856** | 0.26 to 0.32 |
| DBOS 1.1 on PostgreSQL 18, with two standbys | 1,341; 1,595; 1,127 | 1,341 | 4.1 to 5.8 |
| Skald, with items evenly popular | 26,107; 31,046; 38,555 | **31,046** | |
| DBOS, likewise | 948; 1,127; 1,980 | 1,127 | |
| Restate 1.8, in one search with an instant provider and a p99 of up to 2 s | 734 | | 12.7 |

The medians are **25 times** apart, and 28 times with even items. Skald's worst search is 18.6 times DBOS's best, and 13 times with even items.
DBOS does an easier job, since it reserves and debits in one transaction on one database.

At 500 checkouts a second, that driver's p50 and p99 were 7.2 and 16 ms, then 5.7 and 13. That is within the target of 8 and 25 ms, but **not half
of DBOS's**, which were 9.1 and 17, then 9.6 and 33.

Such a machine's speed varies by a third or more within the hour: flat out, it finished from 46,000 to 70,000 a second. These are two
runs of the repository's own sweep, a quarter of an hour apart. The plot is of the second.

![Wait against load](plots/checkout.svg)

| checkouts a second | 500 | 5,000 | 10,000 | 20,000 | 25,000 | 30,000 | 40,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p50, ms | 14; 9.0 | 20; 9.0 | 24; 10 | 35; 17 | 49; 20 | 65; 22 | 132; 56 |
| p99, ms | 35; 20 | 40; 29 | 50; 32 | 73; 44 | 178; 76 | 161; 66 | 1,368; 161 |
| CPU-µs each, in the second | 5,634 | 1,099 | 656 | 394 | 336 | 298 | 254 |

The searches and sweeps above are of a build from before [the present rules for overload](admission.md#short-rounds-and-large-batches). On a busy machine, one search of the present build gave 21,668,
and the next, of that earlier build, failed even at 1,000 a second.

The first sweep missed its targets, and the second its median at 500 a second. Three shorter sweeps between them had p99s of 127, 64 and 47 ms at 25,000.

From here on, a figure is from one run unless several are given. Some are from builds shortly before the release.

### With 43 million objects

Forty million wallets and three million items, with 8 GiB for each node, and 20,000 checkouts a second. The disk had room for ten
minutes, with `retainedLog` at 512 MiB. The command is `skald bench rebuild --cpus 0-3:4-7:8-11 --customers 40000000 --items 3000000 --steady 600 --memory-gib 8 --init=--set=retainedLog=512MiB --audit-one-in 100`.

| minute ([plot](plots/steady.svg)) | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 46 | 60 | 50 | 42 | 65 | 64 | 50 | 37 | 71 | 63 |

No minute was over 100 ms. A node used 7.1 GiB, and its disk grew by 713 bytes for each checkout. Earlier builds
[missed that limit](background-work.md#what-is-left) on a slower, busy machine.

| under 10,000 checkouts a second | result | target |
| --- | --- | --- |
| A killed node is healthy again | 3.4 s | 10 s |
| An empty node copies its data | 149 s, with checkouts' p99 at 77 ms | 250 ms |
| The same, until it has taken its shards back | p99 85 ms, though 315 ms in the last 15 s alone | 250 ms |

Disk use levels off once things expire. Under 40,000 keyed events a second with a retention of 20 s, a node's folder stayed between
220 and 380 MiB from the first minute to the twelfth. Tidewell's orders never expire, so checkouts go on adding those.
[Sizing](#sizing) has the figures for separate machines.

### Other loads

| load | result | target |
| --- | --- | --- |
| 10,000 checkouts a second, with a provider of median 300 ms | p99 21 ms | met |
| 400,000 keyed events a second, in batches (`events`) | p99 80 ms | met |
| 50,000 turns a second on one object (`hot-object`) | p99 12 ms | met |
| 10,000 checkouts and 80,000 events a second, and 800,000 reminders at once | p99 68 ms; last reminder after 3.0 s | 250 ms: met |
| 5,000 checkouts a second on nodes of 2 cores and 2 GiB | p99 62 ms | met |

| `bench wide`: p99 in ms | usual | at ten times |
| --- | --- | --- |
| 5,000 reads a second | 3.8 | 6.3 |
| 2,000 reads a second of cold objects | 2.9 | 8.7 |
| Journal pages of 50 | 4.4 | 7.9 |
| 3,000 single calls a second | 3.6 | 5.7 |
| Carts of 100 lines | 15 | 35 |
| Payloads of 64 KB | 15 | **134** |
| 1,000 checkouts a second on one wallet | 21 | 52 |
| 10,000 events a second that each send another | 8.3 | 11 |
| 10 copies of each start | 11 | 28 |
| 500 checkouts a second, straight after all nodes restart from idle | **185** | **1,417** |
| The same, with that load before the restart too | **178** | **1,860** |
| The same, at 2.5 and 10 times the load before | **2,949** | **33% did not finish** |

Bold figures miss 100 ms. A restarted node must compile its code, and the [slow start](../docs/actions.md#what-a-service-sees-on-a-bad-day) takes five seconds or more to
accept a higher rate after an outage.

### Bad days

No run broke a promise, but **several targets are missed**. The machine's neighbours took from none to five of its 32 cores, and a run is marked "busy" where they took about one or more.
Its capacity was 31,000 to 52,000 checkouts a second where it was measured. Runs in one row may be of builds a few commits apart. Audits read back a sample of the rows (`--audit-one-in`). [The targets](../docs/verify.md#benchmarks) have their reasons.

| scenario | result | target |
| --- | --- | --- |
| [`flash-sale`](plots/flash-sale.svg), 5,000 a second on one item | An undone unit is on sale again in 3 ms (p99). Bystanders' p99 was 13 ms. Every sale sold out exactly. | met |
| The same at 20,000 | 6 ms. Bystanders 24 ms. | met |
| The same at twice the capacity | 34 ms, and 50 ms when the capacity was 31,000. | 50 ms: met, narrowly |
| [`host-death`](plots/host-death.svg), 300,000 sagas started against a slow provider; three runs, the last two busy | 16,000 to 20,000 were accepted, and the rest got 429 as too late. Shards served again within 0.7 s, and a node used 2.8 GiB. The provider's peak was at most 1.38 times normal. The backlog was gone in 19 to 22 s; 222, 0 and 42 of its sagas missed their deadline, and refunds were at most 1.1% of charges. Meanwhile 53 to 76% of new checkouts finished. Ten seconds later the p99 was 32, 36 and 142 ms, against 21, 34 and 289 before. | normal p99, and 1% of deadlines: **missed** in one run |
| The same with `--patient --provider-limit 9000` | All were accepted, and the node died with 316,013 more sagas open than usual. Shards served again in 0.7 s, and a node used 3.1 GiB. The provider's busiest second had 8,484 calls. The backlog drained unaided in 73 s, with no missed deadline. Every new checkout finished, though over 1% of them waited behind it. Ten seconds later the p99 was 15 ms, against 18. | met |
| [The same with `--patient`](plots/host-death-patient.svg) and no limit, under 15,000 a second, on a slower machine | 296,062 were accepted, and the node died with 355,021 sagas open. Shards served again in 1.0 s, and a node used 3.4 GiB. The provider's peak was 1.37 times normal. The backlog drained unaided in 201 s, with no missed deadline. The two survivors were overloaded, and 86% of new checkouts finished. Ten seconds later the p99 was 148 ms, against 66. | all accepted, 99% finished and normal p99: **missed** |
| With 300,000 steps bound for the dead node; the same three runs | All were accepted and in flight. Shards served again within 0.6 s, and the provider's peak was at most 1.44 times normal. The backlog was gone in 7 to 9 s, and every checkout finished. Ten seconds later the p99 was 45, 50 and 50 ms, against 40, 22 and 45. | normal p99: **missed** in one run |
| A fourfold burst with no fault; the same three runs | All finished. The p99 was 40, 49 and 1,761 ms before the faults, and 34, 1,901 and 1,130 ms after them. | 100 ms: **missed** when busy |
| [`nine-oclock`](plots/nine-oclock.svg), 2 million reminders | Each fired once, the last after 6.3 s. Checkouts' p99 was 59 ms. | met |
| The same with a node killed; three runs, the last busy | The last after 9.6, 12.3 and 20.3 s. Checkouts' p99 was 78, 94 and 319 ms from 2 s after the kill, and 582 to 750 ms with the failover. | **missed** in two runs |
| The same with the cluster down at the due time; three runs, the last busy | The last 7.1, 12.6 and 14.1 s after it was healthy. New checkouts' p99 was 16 s or more, and stayed under 100 ms only after 7, 24 and 25 s. Of those sent while it was down, 70 to 92% finished and the rest were never accepted. The provider's peak was at most 1.40 times normal. | checkouts' p99: **missed**; 10 s: **missed** in two runs |
| [`brown-out`](plots/brown-out.svg); two runs, the last busy | The provider saw at most 1.39 times its normal rate, and no retry before `Retry-After`. Failed retries used 91% of their budget. No overdue saga held stock. Of that minute's checkouts, 12% finished, 5% missed their deadline (about 7,000 refunds beyond the usual) and the rest got 429. The p99 was under 100 ms again after 10 s, or not for good when busy. After 30 s it was 18 and 93 ms, against 15 and 49 before. | normal p99: **missed**, once by 0.4 ms |
| [`overload`](plots/overload.svg), twice the capacity | 100% of the capacity finished. Nothing accepted was dropped, and a node used 2.8 GiB. | met |

The journal has [the causes of these tails](bad-days.md), and the same days with
[the protections switched off](protections-off.md).

## Sizing

What a cluster needs, from runs of Tidewell on separate machines. These were AMD EPYC guests whose speeds differed by up to a
factor of two, and whose network took about half a core of each. All traffic used TLS. Each figure is one run of
[`skald verify drive`](../docs/verify.md#separate-machines), audited by `check`.

### A day at Tidewell's peak

The peak is 25,000 checkouts and 200,000 events a second, and 2 million reminders at one instant, over 43 million objects.

| | plan for | because |
| --- | --- | --- |
| Hosts | 12, of 8 cores, with `loops = 4` and 48 shards | Twelve carried [the peak](#the-peak), and so did eleven, with p99s of some hundreds of ms. |
| Memory | `memory = "16GiB"`, on a machine of 32 GiB | Nodes reached 13.7 GiB. The rest is for the page cache. |
| Disk | 3 TB a host, local SSD | Stores grew by 9.1 MB/s a host, which is 0.8 TB a day, or 9.5 TB in all. |
| Network | 1 Gbit/s | A host sent its peers 15 MB/s. A rebuild adds up to 120 MB/s. |

**The day is extrapolated from 15 minutes**, after which a replica held about 0.8 GB. The disk's figure allows for keys that outlive
their retention, for [compaction](../docs/storage.md#sizes), and for a dead host's share. After a day a host would hold far more
than its memory, so reads of cold objects and new keys would go to the disk, and a rebuild would copy 66 GB for each replica.
Cold reads have been [measured](../docs/storage.md#more-data-than-memory) only on a small scale. A shorter `retention` cuts the disk in proportion.

For another load, add up these, and multiply by three copies. They are the growth of one node's stores under each load alone.

| | bytes | kept for |
| --- | --- | --- |
| A checkout: its saga, order, ledger entry and journal entries | 690 | `retention`, but the order and ledger entry for ever |
| An event, with its key and journal entry | 114 at first; the key then shrinks from 54 to 15 | `retention` |
| A new wallet, with its first call | 161 | The wallet for ever |
| A pending reminder, with its call | 184 | Until it fires |

Each node also keeps `retainedLog` (2 GiB), and up to four times that while a peer lags. Memory does not grow with the number
of objects: see [configuration](../docs/configuration.md#memory) for smaller settings.

### The peak

Twelve hosts of 8 cores, set as above, with clients on other machines and a provider of median 300 ms and p99 1.5 s.
The 43 million objects were written first, and the load ran for 920 s. One host was destroyed part-way, and never came back. The audit
read back a sample of the wallets, items and orders.

```sh
skald verify drive --nodes $NODES --run p --client c1 --history h --checkouts-only --supplied --seconds 920 \
  --customers 40000000 --items 3000000 --rate 4167 --events 33334 --reminders 333334 --due $DUE    # on each client
```

**Every promise held, and the rates were kept. The target of a p99 within 100 ms was missed throughout.**

| period | checkouts' p50, ms | p99 for each 10 s, ms |
| --- | --- | --- |
| Twelve hosts | 96 to 125 | 179 to 401 |
| The 10 s of the host's death; a gap of 0.8 to 1.2 s, by client | | 35,000: those waiting on that host timed out |
| Eleven hosts | | 223 to 811 |
| Its replicas are rebuilt in about 40 s, with gaps of up to 2.7 s | | 627 to 729 |
| Two periods with no fault, for no known cause | | about 10,000 |

Of 23.0 million checkouts, none was refused or dropped. Of 184 million events, 4,116 were refused, and their p99 reached 10 s during the
rebuild. The last reminder fired after 6.1 s.

The waits are mostly the network's. A declined checkout makes 15 round trips in a row, and each took 3 ms between these machines
([the trace](waits-between-machines.md)).

### Scaling

![Checkouts a second against the number of hosts](plots/scaling.svg)

Hosts of 2 cores with `loops = 1`, one shard and 4 GiB each, and 500 checkouts kept under way for each. Items were equally
popular and 98% of checkouts needed no card, so that neither a hot item nor the provider set the limit. Each client had its own
items and wallets, spread over all shards. The rate is for the last 40 s of 130; a new cluster takes about 70 s to reach it.

```sh
skald verify drive --nodes $FIVE_NODES --run c1 --client c1 --history h --checkouts-only --even-items \
  --wallet-only 0.98 --flat-out 2500 --seconds 130                                # a client for five hosts
```

| hosts | checkouts a second | for each host | CPU for a checkout, µs: node / whole machine | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 6 | 14,300 | 2,380 | 327 / 583 | 120 to 127 | 1,491 to 2,343 |
| 25, the mean of four clusters | 60,100 | 2,410 (2,290 to 2,610) | 311 / 576 | 169 to 215 | 369 to 643 |
| 100 | 189,200 | 1,890 | 372 / 727 | 237 to 258 | 528 to 651 |
| 25, four clusters with one slow machine among them | 49,300 | 1,970 (1,780 to 2,230) | 360 / 705 | 123 to 268 | 438 to 10,224 |
| 100, with that machine | 104,700 | 1,050 | 580 / 1,270 | 166 to 266 | 934 to 6,029 |

**A host did 79% as much among 100 as among 25, against a target of 80%. On other machines, it did 53%.** Each time, the four clusters of 25 were the same 100
machines. Every promise held, with one object in 50 read back; at 6 hosts, only one of the two clients was audited.

**One slow host can set the pace of all,** because each gets an equal share. In the second run, one machine lost 62% of its time to its neighbours while the rest were a quarter idle.
[Drain](../docs/cluster.md#drain-or-remove-a-node) such a host. The first three rows and the plot are of a build that wrote more rows for each message.

The waits are the range over clients and 10 s periods. Up to six nodes, a full shard refuses starts sooner, and the retries make
that row's p99. These rates are flat out, so plan for well under half of them if the tail matters.
**Throughput has not been measured beyond 100 hosts.** [Larger clusters](growing-measured.md#cost-against-size) are simulated.

### Many nodes

The most processes run together is 600, four on each of 150 machines of 2 cores, with one loop, one shard and 1.5 GiB each,
and `rebuildAfter = "30s"`. Ten clients gave them the mixed load at 2,000 checkouts a second for 4 minutes, and **every promise
held in a full audit**. Of 479,467 checkouts, 827 were refused and 116 were accepted but counted as misses.

**Half a core is too little for a node of such a cluster.** It was healthy 107 s after the start, and its machines had little or no
idle time throughout. Checkouts' median fell from 4 s to about 0.4 s as the JVMs compiled their code.

| period | longest gap in service | checkouts' p99, for the worst client and 10 s |
| --- | --- | --- |
| The 40 s before the first fault | 2.0 s | 30 s |
| Five machines (20 nodes) are cut off for 15 s | 7.2 s | 33 s |
| Another machine is cut off for 15 s | 3.4 s | 17 s |
| Three machines (12 nodes) are destroyed; all is rebuilt within 70 s | 3.0 s | 36 s |

**The directory could not keep up,** and about 740 replicas moved where 36 had to, because live nodes went unheard for 30 s. Since then a node takes new
connections a few at a time, and a node that its peers hear is not rebuilt, but **both are tested at this size only in the simulation**.
In a large cluster, give each node cores of its own.
