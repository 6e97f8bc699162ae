# Checking on separate machines

One machine can't show a missing sync, a wrong clock or a real network's cost. So the release was checked on virtual
machines whose power, links, clocks and disks could be cut or changed from outside. Every run below used
`skald verify drive` and `check`, with TLS to clients and between nodes.

The machines were AMD EPYC guests, 2 ms or more apart. Their traffic went through tunnels that use their own cores, and
their speeds differed by up to a factor of two. Each figure is one run.

## Faults

Three nodes of 4 cores, a provider (median 50 ms, 3.5% errors) and two client machines, under the mixed load at 2,000
checkouts/s for 330 s. Power loss drops what was not synced. Clients also read each reminder just before it was due, by
their own clocks. The gap is the longest write to any of 128 probe objects.

At 0e6ed54, **every promise held** over 662,098 checkouts, 2.7 million events and 65,942 reminders. 566 checkouts were
refused, and 51 were accepted but counted as misses. Much the same faults broke nothing at eddf7c1
and 10c5784.

| fault | gap |
| --- | --- |
| Power loss on one node | 1.1 s (once 2.06 s, at eddf7c1) |
| Cut off from its peers | 0.9 s |
| It can't be heard; it can't hear | 1.1 s; 0.9 s |
| Paused for 7 s | 0.9 s |
| Power loss on all, started 2 s later | 12.7 s |
| One clock a day fast, and another node loses power | 1.3 s |
| One clock ten minutes slow, and another node loses power | 1.0 s |
| Power loss, and back with an empty disk | 0.9 s, and up to 0.9 s as it caught up |
| A full disk for 45 s | under 0.5 s |
| Two nodes cut from each other | under 0.5 s |

- **A restarted node is slow.** It takes leadership back before its code is compiled, which causes further gaps of 0.5 to
  1.8 s over the next 10 s or so.
- **The gap hides the tail.** Checkouts' p99 is 7 to 60 s for those that start around a fault.
- **A cut between only two nodes** shows no gap, but sagas whose messages crossed it waited until it healed. They now
  [go around it](relaying.md).
- **While one node was down and another a day fast,** reminders fired on time by the clients' clocks, but recorded a time
  a day ahead: handlers see the later of two clocks.
- **Filling a disk once did nothing,** because the log gave up its retained segments and the node went on. The disk had
  to be refilled ten times a second. `/health` then stayed 200 although nothing could be written, which would have let a
  rolling restart stop a second node. It is 503 now.

### Each promise, and what covers it

| promise | on separate machines |
| --- | --- |
| Acknowledged writes survive | Checked, through power loss on one node and on all. |
| Sagas end all-applied or all-compensated; money and stock are conserved | Checked, against the provider's ledger too. |
| Nothing takes effect twice | Checked. |
| Each sender's order | Checked. |
| Schedules fire once, never early | Checked for reminders. A deadline is checked by the client's clock. The expiry of keys is not: only the simulation runs that long. |
| Linearizable reads | Checked, through every node. |
| A refusal has no effect | Checked for 429. A handler's 500 is left to the simulation. |
| Another leader within 2 s | Measured above. Missed at the peak, below. |
| Memory is bounded by configuration | Only observed: 22 GB resident at the peak, for a 16 GiB setting. |

Not caused here: an old copy of a disk, flipped bits, and splits across machines.

## The peak, on six hosts

Later figures are in [the sizing guide](../docs/sizing.md). At dd400bd: six 8-core hosts with 36 shards and 16 GiB each, six client machines and a provider (median 300 ms, p99 1.5 s).
40 million wallets, 3 million items and 2 million reminders were written in 74 s. Then came 25,000 checkouts/s and 200,000
events/s for **12 minutes**; at 18 MB/s a host, the 24 GB disks would not have held 15. One host was killed after 7 minutes,
and started again a minute later. The audit read back one wallet, item and order in 100, and every reminder.

**Every promise held, and the rates were kept. The latency target of 100 ms was missed throughout.**

| period | checkouts' p50 | p99, for each 10 s |
| --- | --- | --- |
| Calm | 130 to 230 ms | 215 to 500 ms; once 1.3 s, for no known cause |
| The reminders fire; the last after 9.2 s | up to 293 ms | 557 ms |
| The kill: a gap of 2.7 to 5.0 s, by client | up to 1.5 s | Over 1 s for 50 s. In one period over 1% were refused. |
| Five hosts, once settled | 230 to 280 ms | 460 to 630 ms |
| The host returns, and takes 18 snapshots in 52 s | up to 850 ms | 2.5 to 8 s, for 60 s |

Of 18.0 million checkouts, 6,262 were refused and none was dropped. Of 144 million events, 62,881 were refused.

- A commit took 7 ms on average, and a checkout needs many in a row. Even three lightly loaded nodes had a median of 50 to
  70 ms. Fewer commits in a row is what would help here; less CPU would not be enough.
- A first, 70 s try had collector pauses of 280 ms on average. With the whole heap touched at the start (`-Xms` equal to
  `-Xmx`, and `AlwaysPreTouch`) they averaged 40 ms. **The runs at the peak and below use that**, where the default
  touches half.
- A minute's absence outran the retained log, so every replica on that host needed a snapshot.

The gap and the return are taken up in [A node leaves, and returns](leaving-and-returning.md).

## The peak, on twelve hosts

At a6ea6b6, before the long run, three runs of a minute at the peak's rates, over a small shop and with no reminders:

| setting | checkouts' p50 | p99, for each 10 s once warm |
| --- | --- | --- |
| Defaults: G1, with pauses of 20 to 50 ms | 70 to 78 ms | 137 to 175 ms |
| A quarter of the wait between [bundles](relaying.md#pacing) | 80 to 96 ms | 170 to 219 ms |
| ZGC | 78 to 87 ms | 156 to 183 ms |

We expected the collector to be the tail. It is not: without its pauses the p99 was still twice the median. The median is the
problem. A commit took 3 to 4 ms on most hosts, and up to 8 on one whose cores were being stolen. A checkout makes six in a
row, each after waiting out the one in flight, and crosses the network between them. A batch of events, with one commit and
one forwarding, had a median of 31 ms. Hosts were a third to a half idle, so more of them would not help much. The checkout's
time was not traced hop by hop.

On a new cluster the first 10 to 20 s have a p99 of seconds. At 6d01ae7, one new cluster of 22 hosts also refused starts as
busy for half a minute while its rate climbed, probably through the calls' slow start. Later runs did not show it.

The long run, at 3c8fb65, had a median of 62 to 92 ms where six hosts had had 130 to 230. The hosts and the code both changed,
so the gain can't be split between them. The kill's gap fell from 2.7 to 5.0 s to under 1.6 s, and its tail from 50 s to one
period. The rebuild raised checkouts' p99 to 545 ms. From then on, events' p99 was over a second in seven periods, for no known
cause. For the first five minutes, 17 other machines of the same network ran the 120 processes and their faults.

That run had seven hosts of 8 cores and five of 6:

| period | checkouts' p50, ms | p99 for each 10 s, ms |
| --- | --- | --- |
| The first 10 s of load, on a new cluster | 877 | 2,523 |
| Twelve hosts | 62 to 92 | 145 to 264 |
| The reminders fire; the last after 6.0 s | 96 | 227 |
| The 10 s of the host's death; a gap of 0.9 to 1.6 s, by client | 104 | 6,160 |
| Eleven hosts | 75 to 95 | 182 to 383 |
| Five minutes later, its 12 replicas are rebuilt in about 50 s | 105 to 132 | 297 to 545 |
| Afterwards | 82 to 98 | 250 to 557 |

Of 23.0 million checkouts, 563 were refused and none was dropped. Of 184 million events, 8,033 were refused. Events' p99 was 64 to
142 ms on twelve hosts, and reached 1 to 5 s in several periods during and after the rebuild.

A second long run, near 3bb6c6f on twelve hosts of 8 cores, is in [0.1.0's sizing guide](measurements-0.1.0.md#the-peak). It refused less, but its median was 96 to 125 ms.
We can't say whether the code or the machines made it slower. Its two periods with a p99 of 10 s may be the pacer's answer to a stall, which we did not log.

The audit of 23 million checkouts uses one thread, and takes five minutes.

## A hundred hosts

The method and the figures are in [0.1.0's sizing guide](measurements-0.1.0.md#scaling). Hosts had 2 cores, of which the tunnel took
about 0.65. Each row is one run. The 25 are the mean of four clusters on the same 100 machines: against one cluster that we
ran first, with fewer checkouts under way, the first row would have read 92%.

| checkouts a second for each host | 25 | 100 | ratio |
| --- | --- | --- | --- |
| 7bfcf6a, two loops and two shards a host | 1,844 | 1,459 | 79% |
| Silence is no longer taken for a change of leader | | 1,174 | |
| One loop and one shard a host | 2,203 | 1,687 | 77% |
| With shorter slices for new work (444a780; its audit was cut short) | | 1,652 | |
| The full quota of starts | | 1,662 | |
| Full slices too, and fewer receipts and pings (as at 98cfa0c) | 2,405 | 1,892 | **79%** |

**Every shard paced its calls, with no fault.** Among 100 busy hosts some channel is always silent for 400 ms. Its node then tried
another replica, which counted as a change of leader, and so as an outage. 157 to 200 of the 200 shards were in recovery at each
look. A guess now counts only once a replica confirms it. With that, and a reworked slow start in the same build, at most 4 were after
the first minute.

**One slow host set the pace.** We took the second row for a regression. It was one machine, with a fifth of its time stolen, that
refused 7,000 starts a second, so that clients' slots gathered there. The same machine held its 25 to 1,904 while the other three
clusters did 2,300. In overload a shard took 28 starts a commit, to shorten its commits. That works among three nodes. Among 100 its work
comes from others, so it still made only 50 commits a second, and 50 × 28 is the rate that we saw.

Machines differ too much to compare runs of one setting each, so one warm cluster of 100 changed its settings every 20 s, for two rounds:

| receipts wait up to | wait for each bundle | starts a commit in overload | slice for new work | for each host |
| --- | --- | --- | --- | --- |
| 20 ms | 0.6 ms | 28 | 0.5 ms | 1,708, 1,666 |
| 100 ms | 0.6 ms | 28 | 0.5 ms | 1,595, 1,571 |
| 100 ms | 1.2 ms | 28 | 0.5 ms | 1,711, 1,661 |
| 100 ms | 0.6 ms | 112 | 0.5 ms | 1,874, 1,870 |
| **100 ms** | **0.6 ms** | **112** | **2 ms** | **1,934, 2,010** |
| 100 ms | 1.2 ms | 112 | 2 ms | 1,951, 1,971 |

The first row follows the last, so it began with no pile of refused clients, which flatters it. This run was not audited. Bold is what
runs beyond six nodes. It cut the p99 at 100 hosts from about 2.8 s to 0.6 s. Its cost to undos in a large cluster's overload was not measured.

**The ratio did not move, because 25 hosts gained as much.** What remains is cost: a checkout takes 26% more of a machine at 100,
two fifths of that in the node and the rest in the tunnel. In the profile, the node's part was each parcel's rows, of which there are
[fewer now](relaying.md#small-parcels).

## A hundred hosts, again

At ba3017f, with small parcels sharing rows, we hoped to pass 80%. **It was 53%:** 1,047 checkouts a second for each of 100 hosts, against 1,972 (1,780 to 2,230) in four clusters
of 25 on the same machines. All 40 clients' audits passed.

One machine had 62% of its time stolen during the larger run, and was the only one with almost no idle time. The others were a quarter idle on average, and the p99 of 0.9 to 6 s
has the shape of refused starts. The rate moved between 84,000 and 139,000 from one period to the next. In the smaller run that machine lost 38%, and its cluster was the slowest of the four.
We did not log which shard refused, so the cause is likely and not proven. Another 25 machines then did about 2,260 each, so the code is no slower at that size.

This is the second time that one slow host has set the pace of a hundred, and among so many there will usually be one. Every host gets an equal share, whatever it can do.

| idea | why it was not built |
| --- | --- |
| A slow leader hands over to a follower | With one shard a host, that doubles the follower's work and makes it the slow one. It needs several shards a host, and the slow host still relays and follows. |
| The directory weighs hosts by their spare time | Stolen time changes by the minute, and a move takes about as long. |
| Draining the host | An operator can do that now, with one command. |

## Six hundred nodes

Four nodes on each of 150 machines of 2 cores. Making their folders took 16 s.

| run | healthy after | load | replicas moved, of 36 needed |
| --- | --- | --- | --- |
| The first | 112 s | 3,000 checkouts/s kept the machines full, and it fell behind. Stopped after 90 s, unaudited. | |
| Fewer pings, and slower first reports to the directory | 107 s | 2,000/s, with faults: [the manual's run](measurements-0.1.0.md#many-nodes). | about 740 |
| The same, with reports relayed through the grid | 95 s | 2,000/s for 150 s, with faults. Every promise held. | 36 |

We expected the slow start to come from 6,000 first reports a second, but spreading them gained only 5 s. Four JVMs on two cores need
over half a minute just to listen.

The directory's leader is the weak point. It had 1,300 files open, and lost its lead more than a dozen times in six minutes; each
successor must then shake hands with up to 600 nodes. Nodes that it had not heard in 30 s were rebuilt, since they were too few to pass for an outage.

The trial of relaying was one line in `Frames.Kind.relayed`, and it ended those moves. The directory still
lost its lead ten times, and checkouts' p99 was 11 to 32 s in the second minute, against 7 to 23 s. It also changed small clusters,
where a bystander took 317 ms to find a new leader in `MovingTest`, against a limit of 250.

Reports are now [relayed only in a grid](relaying.md#reports-to-the-directory), and [a peer's word](directory.md#unheard-is-not-dead)
keeps a node from being rebuilt. Both are checked only in the simulation. By the code, that one line can have relayed only the
directory's answers, so the third row is not a measurement of what runs now.

## Scaling, before bundles

At dd400bd: 8-core hosts with 6 shards each, and 1,000 checkouts kept under way for each host. Items were equally
popular, and 80% of checkouts needed no card, so that neither a hot item nor the one provider set the limit. The figures
are for the last 50 s of 70. Every promise held in each run, with one in 50 read back.

| hosts | checkouts/s | for each host | p50 | p99, for each 10 s |
| --- | --- | --- | --- | --- |
| 6 | 43,800 | 7,300 | 133 ms | 205 to 220 ms |
| 12 | 69,300 | 5,800 | 171 ms | 254 to 268 ms |
| 25 | 81,400 | 3,300 | 272 ms | 770 to 995 ms |

**Scaling is poor beyond a dozen hosts.** At 25, one host made 6.4 socket writes to peers for each checkout of its share,
of 760 bytes each, against under 2 in a three-node cluster. The likely cause is that every shard talks to every other, so
parcels shrink as the cluster grows, and each write is dear in these tunnels. [Relaying](relaying.md) tells what
was done about it. These are not ceilings: the six hosts were a third idle.

## Release 0.2.0, on twelve hosts of 4 cores

At e4698611, with 36 shards, 8 GiB a node and the start-up cache. One client machine sent 6,000 checkouts and 30,000 events a second over plain HTTP/1.1
to all nodes, for 350 s after a climb of 30, and the provider's median was 50 ms. The least round trip was 2 ms. The median host was 87% busy, its tunnel
included. It is one run, with the faults one after another, and 0.1.0 was not run on the same machines.

```sh
skald verify drive --nodes $NODES --run a --client c --history a --checkouts-only --rate 6000 --events 30000 --warm-up 30 --seconds 350
skald verify check --nodes $NODES --provider $PROVIDER --audit-one-in 20 a
```

**Every promise held.** Of 2,153,640 checkouts, 2 were refused and none was dropped. Of 10.8 million events, 1,190 were refused.

| period | checkouts' p50, ms | p99 for each 10 s, ms | target |
| --- | --- | --- | --- |
| Calm, from 50 to 110 s | 68 to 76 | 133 to 160 | 50 and 90: **missed**. 0.1.0 had 68 and 125 on other machines. |
| A host is cut off and loses power; a gap of 1.0 s | 80 | 1,417 | 2 s: met |
| Its neighbour is killed 15 s later, and started after 1 s; a gap of 7.6 s | 77 to 114 | 21,496, 20,840 and 1,155 | |
| The dead host returns | 75 to 78 | 172 to 307 | |
| One host's disk does 200 operations a second, for 30 s | 74 to 77 | 297 at the onset, then 150 to 170 | 1.3 times normal: met |
| One host's packets are 50 ms late, for 30 s | 59 to 67 | 627 at the onset, then 113 to 154 | Met |
| One host loses 5% of its packets, for 30 s | 64 to 74 | 281 to 352 | **Missed** |
| Twelve busy processes share one host's cores, for 30 s | 76 to 85 | 186 to 213 | **Missed** narrowly |

- **A dead host and a restart.** Three shards lost their leader, and all had one again 5.7 s after the restarted process began, against a target of 5 s. It took 4.6 s
  to open its port, and 1.1 s more to replay, be heard and elect. No other node failed `/health`. In another restart, of 3.6 s, stack dumps showed about 1.2 s in the
  launcher and about 1.8 s reading the 1.9 GB of retained log on one thread. Checkouts that met the gap waited up to three times as long as it lasted; we did not trace why.
- **The slow disk and the late packets** were each found within 2.3 s, and the host then led nothing and failed `/health`. It had its shards back within 10 s of the cure.
- **Lost packets were not found.** We guess that TCP repairs most losses on the busy links between nodes within a round trip, so the host's answers to its leaders stay quick, while
  its clients' and its provider's connections, with one packet in flight, wait for a time-out. Finding that would need another signal, such as the kernel's count of retransmissions.
- **Nor were the shared cores,** which cost less.
- One machine, which had also taken the longest to train its cache, was found slow three times with no fault of ours. The returning host was too, for 5.5 s, while it caught up.

The same cluster then took the mixed load, at 1,500 checkouts a second, through 130 s of faults drawn at random: six power cuts of all twelve hosts, five of one host,
four partitions and three pauses, each 2 to 6 s after the last had ended. **Every promise held,** with everything read back. Nodes were often cut again before they had
started, so there were gaps of 24, 19 and 40 s, and of 225,795 checkouts 54,860 were refused and 243 accepted but counted as misses. No node logged an error.

## Release 0.2.0, at the peak

Twelve hosts of 8 cores with `loops = 4`, 48 shards and 16 GiB, four client machines, and a provider of median 300 ms and p99 1.5 s. The least round trip was 3 ms. The 43 million objects
were written first, in about 80 s. Then came 25,000 checkouts and 200,000 events a second, and 2 million reminders. **Both runs were far shorter than the 15 minutes of the target.** The audit read back one object in 100.

The first, of 250 s at e4698611, kept every promise and was much worse than 0.1.0. It refused 91,594 of 6.6 million checkouts and 4.0 of 52 million events, all through the run. Checkouts' p50 was 141 to 203 ms,
and the last reminder fired after 67 s. Yet hosts were a third to a half idle. The refusals were on three hosts, and each of those led three shards on one loop. A profile showed one loop that never waited
beside one that was mostly idle. The leaders had moved in the first seconds of load, when the directory [took a passing difference for hot shards](slow-hosts.md#load).

The second, of 120 s after a climb of 40, was on fresh machines, with that mended (it landed as c3cf7770). No leader moved until the first fault. **Every promise held, and the target of 100 ms was missed throughout.**

| period | checkouts' p50, ms | p99 for each 10 s, ms |
| --- | --- | --- |
| Calm, for 50 s | 104 to 117 | 180 to 239 |
| The reminders fire; the last after 3.0 s | 107 to 127 | 264 to 322 |
| One host's packets are 50 ms late from then on; it led nothing after 3 s | 114 to 136 | 1,319 to 2,441 |
| Another host dies silently, 25 s later; a gap of 2.6 s for one client | 120 to 152 | 6,160, then 3,457 and 1,556 |

Of 3.3 million checkouts, 246 were refused and none was dropped. Of 26.4 million events, 126,678 were refused, all of them from the first fault on, when their p50 rose from 50 ms to 6 to 11 s. Calm is about
as in 0.1.0 (96 to 125, and 179 to 401). **A slow host is far from the target of 1.3 times normal here.** Its four shards each joined another leader on a loop, which probably can't carry two at this load; we did not check.

## Release 0.2.0, on a hundred hosts

Hosts of 2 cores with one loop and one shard each, flat out, by [the same method as before](#a-hundred-hosts), with 20 client machines. This is the first real run without the grid. **Twenty-five hosts were not run,** so there is no ratio, and 0.1.0 was not run on these machines.

| build | checkouts a second, in the last 40 s | p50, ms | refused | times that a host was found slow |
| --- | --- | --- | --- | --- |
| 0.1.0, on other machines | 189,200 | 237 to 258 | | |
| e4698611 | 49,200 | 191 to 283 | 2.6% | 77, on 32 hosts |
| With no shedding onto a busy peer | 66,600 | about 300 | 1.2% | 7 |

Every promise held for all 20 clients in the first run, and for the 12 whose audits had ended when the machines were given back in the second. Its rate is their mean times 20.

**That is about a third of 0.1.0's rate, and we have not fully explained it.** In the first run, a host that was found slow left its neighbour with two shards on one loop. In the second, every host led one shard
when we looked, and a node used about 0.6 of a core, but some hosts still refused starts for seconds on end. A refused checkout holds its place among a client's 2,500 for 10 s of retries, so 1.2% of them take about a sixth of the
places, and others that succeed after retries take more. We did not find out whether those hosts were simply slower, or whether admission or the connections to all 99 peers are at fault.

## Seeds

100,000 seeds take about a minute on 20 machines of 8 cores, each given its own `--first`. Each row used fresh seeds.

| commit | failed | cause |
| --- | --- | --- |
| eddf7c1 | 28 | An idle shard kept saving its decaying call rate, and never came to rest. Fixed. |
| dd400bd | 1 | The directory moved a shard, unasked, onto two nodes with wrong clocks. The simulation had broken its own assumption, and now allows one wrong clock and one bad disk in the whole cluster. |
| | 2 | A limit split over about 100 shards left one with a fraction of a call a second. Its backlog outlasted the simulation's patience, which now grows with the number of shards. |
| 2e7d446 | 1 | **A deadline came early** (seed 40039537). The leader's clock was slow, and one peer's only recent reading was 3.7 s old, so the median was that stale reading. Waits now start from [a ceiling](clocks.md). |
| | 1 | A slow share of a limit again (seed 40085380), draining steadily at 0.4 calls/s. It passed once time could be earned by answering calls at half of that share. Since limits are [dealt by demand](pacing-by-modes.md), no seed gets any extra time for them. |
| 10c5784, d45592d | 0 of 100,800 each | |
| 0e6ed54 | 1 | **Committed data was lost** (seed 70006787). A node came back with an empty disk, and reported itself healthy without a shard that had recently split off, because health compared a stale count of replicas. The simulation then damaged the only other copy, as the assumptions allow. Health now checks each replica by its identity. |
| 7cec952 | 0 of **20,000** | Run on one machine, so this commit has not had its 100,000. Seed 70006787 passes. |

Two clean runs had both of those bugs in them, so 100,000 seeds do not rule out a bug of that rarity.

At d45592d, 29 of the 30 planted bugs were caught, each compiled and put ahead of the real classes. `move-announced-early`
was **not caught** in 97,000 seeds, though a scripted case in `MovingTest` does catch it. It needs two members of the next group to
lag without seeming to, and the third to lose its disk within milliseconds. The fault `LOPSIDED_MOVE` arranges that, and at a35c371
seeds 1133 and 2305 of the first 3,000 caught it.

## An independent driver

At d45592d, a separately written driver ran its four fault workloads (bad disks, late steps, a host's death, reminders)
with five fresh seeds each. Each run had one 8-core machine for itself and three nodes. None broke a promise. One run of
the host's death missed the 2 s gap, with 2.6 s. So did one on each of two earlier commits, and one of those also sent the
provider 1.74 times its normal rate.

## Fuzzing

Each [target](../docs/verify.md#fuzzing) ran for ten minutes: 79 million inputs for messages, 80 million for replication, 7 million
for batches, 10 million for the log and 580,000 for snapshots, before the directory and splits were added; and 240,000
for frames both before and, at 2e7d446, after.

| found | mended by |
| --- | --- |
| One damaged byte in a manifest made RocksDB's `open` spin for ever. | Checking the manifest's framing first. |
| Keys in tables from 128 up would have been saved out of order. No table is that high yet. | An unsigned sort. |
| A reply that named a step that was never sent threw `IndexOutOfBoundsException`. | Dropping its parcel, which the sender repeats. |

A batch of a few bytes could also claim 16 MB, which was seen by reading; its length is now bounded by what LZ4 can expand
to. The frames target accepts a halt, including one for a body that is not JSON, because an edit can make a well-formed lie.

It used to accept a halt on unreadable bytes too. A parcel is still decoded only once, as it is handled: at a bad message the inbox
keeps its mark there and forgets the rest. A batch must be checked before it is logged, or it is committed data, so each follower
unpacks it once more. A checksum would be cheaper, but would pass what a leader had encoded wrongly.
