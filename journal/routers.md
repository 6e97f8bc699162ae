# Routers

This replaces the grid of [Bounding writes at any size](writes-at-any-size.md). **Figures are simulated,** from one seed and half a second of arrivals, and are not audited, unless a
section says that it is about real machines.

## The problem

[450 real hosts](scale-on-separate-machines.md#question-7-450-one-core-hosts) took the peak with a p99 of 30 s. A host's share is only 42 checkouts and 333 events a second, but each of its frames is for another
peer, so each takes a write. Commits batch by themselves when a host falls behind, and such writes don't. Worse, every remedy for silence opened links: a lapsed lease, a bypass and a ping all went direct.

A later trial on 489 machines showed that with no load at all. The directory's host started two minutes late. Every node dialed its trio ten times a second, and pinged it through all other nodes in turn.
An ordinary host came to hold 1,365 connections, the trio could not hear each other for three minutes, and no node became healthy.

## The design

A frame goes from its host to that host's router, to its receiver's router, and to its receiver. A host has four links: two replicas, its router and a spare.

**The tier is a link layer.** It carries any frame without reading it, operators' queries and greetings included, and the receiver judges the frame's origin and history as if it had come direct. So the
failure detector, its relays, and every sender's repeats stay above it, unchanged. A leader that hears only its follower is still reached through that follower. Pings now share bundles, and open no link.

| question | chosen | not chosen |
| --- | --- | --- |
| How many hops? | Three. | With two, each router writes to every host, and each host reads from every router. |
| Whose router is it? | The host chooses, and routers tell each other. Until then they guess its first two choices. | A rule that both ends work out fails when only the link between a host and its router is cut. |
| How are hosts dealt? | By id modulo the routers. Adding one moves nearly all, which costs each two handshakes. | Rendezvous hashing moves few, but would give the busiest of 30 routers about half as much again as the mean. |
| Which loop has a link? | One at each end, named by a lane that the dialer sends. | By the dialing loop's number, as before, all one-loop hosts land on a router's first loop. |
| Who notices a silent host? | Each sender's detector, in 640 ms as before. | Its router knows sooner, but senders must wait for an election anyway. |
| Who notices a killed host? | Its router, which tells every node. | Otherwise a broken connection, which was noticed at once, would take 640 ms. |
| What if every router is gone? | Up to 64 nodes go direct. More wait, and the directory's calls on silent nodes name the routers. | Going direct at any size was built first. It is the storm above, at each founding whose routers are late. |

A router that is cold or still opening its links first said "not ready", which left hosts with none at every start. Such a router is now a last resort instead.

## Results

`bin/simulate --peak 600 --routers 30 --round-trip 2500` gives the whole peak to one-loop hosts, with writes of 100 µs. `--machines POOR` makes writes 350 µs and other work twice as dear, spreads machines' speeds by a third, and
stops each for a fifth of the time, routers too. `--then` causes a mishap that nobody is told of, and measures again from 3 s later. Every checkout finished. These runs came before spacing by the round trip.

| hosts; routers and their cores | p50, p99 in ms | a router dies | then a host dies | one is three times slower |
| --- | --- | --- | --- | --- |
| 600; 30 of 4 | 89, 110 | 91, 113 | 93, 116 | |
| 1,000; 25 of 8 | 83, 104 | | | |
| Poor 600; 15 of 8 | 158, **251** | 169, 273 | 172, 290 | a router: 174, 285 |
| The same, with prefixes | 104, 182 | | | |
| Poor 1,000; 25 of 8 | 157, **275** | | | |
| Poor 1,000; 15 of 8 | 167, **268** | | | |

So the target of 250 ms is met on sound machines, and just missed on poor ones without prefixes. There a checkout visits about thirty loops in turn, and each visit has one chance in five of meeting a stop of 10 ms.

**Few wide routers beat many narrow ones.** R routers have R(R−1) links between them to write to. Halving the least spacing, from 3 ms to 1.5, gave only 155 and 248. Writing less often on 30 poor routers, once in 700 µs a loop
rather than 400, made 178 and 291 into 198 and 313.

## Against a mended grid

Commit 27209884 has the best grid that we could think of: fixed links, the same bundles and spacing, and no leases, probes or handling of failures at all. It got the routers' cores as 120 more hosts.
The first row came before [receipts rode along](housekeeping.md).

| poor machines, 720 cores | p50, p99 | with one trio three times slower | writes a second for each host, routers' included | links of a host |
| --- | --- | --- | --- | --- |
| Grid, a write in 800 µs | 194, 320 | | 1,860 | 69 |
| Grid, a write in 1,400 µs | 188, 335 | 221, 407 | 1,480 | 69 |
| 30 routers of 4, a write in 250 µs | 185, 298 | 185, 292 | 836 | 4 |
| **15 routers of 8** | **158, 251** | | 714 | 4 |

We had expected the grid to lose by more. It loses because every host is on other hosts' paths, so a slow one delays checkouts that never touch its shard. Its links also grow with the cluster.
The simulation favours it, since a reader pays nothing for a write there and a first contact is free. `Grid`, its leases, bypasses and lines are deleted. The write budget stays, for clusters with no routers.

**The grid wins flat out on equal simulated hosts,** and that is the price.

| `bin/simulate --flat-out` | checkouts a second for each host | for each core, against 12 hosts |
| --- | --- | --- |
| 12 hosts | 2,296 | |
| 99, with the old grid | 2,149 | 93% |
| 99, with neither | 1,471 | 64% |
| 99, and 3 routers of 4 | 985 | 38% |
| 99, and 5 routers of 4 | 1,783 | 65% |
| 99, and 4 routers of 8 | 2,307 | 76% |

That misses the target of 85%. The simulation charges a router as much for passing a kilobyte on as a host for logging it, so it is probably unfair to routers. It was too kind to the old grid, which did 67% on real hosts.
Only real machines can settle it.

## A queue that no loop sees

On 480 real one-core hosts and 12 routers of 8 cores, every checkout of the peak finished, but a leg took about 30 ms while the routers were 43% idle. Each router made 14,000 to 18,000 writes a second. All of a machine's packets
pass one thread of its tunnel there, which was 70 to 80% busy while up to a third of the time was stolen. We infer that the wait is in that queue. A budget for each loop can't bound it, since it is the machine's.

The beacons' round trip does show it, and is now a metric. A link is written only three times in a round trip, up to 12 ms apart. To try that, a temporary edit gave 3 poor routers of 120 hosts such a queue.

| a packet takes | always 3 ms: p50, p99 | by the round trip |
| --- | --- | --- |
| No queue | 150, 255 | 154, 266 |
| 32 µs | 182, 302 | 183, 302 |
| 42 µs | 233, 451 | 190, 329 |
| 55 µs | 0.2% finished | 239, 392 |

It costs a little where there is no queue, and prevents a collapse where there is. **It has not run on those machines.** Near such a limit, more routers are the cure.

Hosts there also changed routers ten times a second in all, and fifty after one router had died. A router now counts as late after about 200 ms rather than 120, and a host stays where it is when all are equally late.

## What is left

- A replica's handshake still waits in line with others. With routers a host has only a few, so we left that.
- Failed dials back off, by up to 5 s in a cluster of 500, and a probe tries twelve strangers at most. A large cluster with no routers has not been founded since.
- A router's death loses the frames that it held. Parcels are repeated after 400 ms, and a call with no idempotency key gets 503.
- Hosts don't prefer a router of their own zone.

## An independent test

The history checker's three scenarios ran on four shared cores, with seed 61005, and found no wrong answer. The longest gap for a single fault was 1.6 s, for a pause. `routerchaos6` first failed
"every probe is served after healing": one shard gave 429 for the last 7 s, while a build was using the same cores, and served as soon as the load ended. With the build out of the way it held.

`routers-carry-large-calls` sends calls with no keys, of up to 900 KB, through two routers while a host and a router are paused and both routers are killed. None of 3,075 counted twice or was lost once answered.
A router of 768 MiB held at most 443.
