# Placement: trios, zones and measured load

## The problem

A simulation of 600 hosts with 0.3.0's planner found four faults.

- Founding put copies on consecutive hosts, so one rack of 20 held every copy of 51 shards. With labels, parting them took 3,372 moves.
- From 1.3 to 2.9% of all pairs of deaths cost some shard its majority. The aim was under 0.7%, which allows a node about four partners.
- After growing from 12, the busiest host led 1.56 times the mean. Leaders could only move among a shard's three replicas, and load never moved a copy.
- One plan held the directory's loop, which serves clients too, for 53 ms, or 116 ms at 1,000 hosts.

## Which nodes share shards

Only the last of these was built.

| option | verdict |
| --- | --- |
| A ring, with each shard on three neighbours | Four partners, or 0.67%, with nothing in hand. A death breaks the alternation of zones, and load travels one place at a time. |
| Any copysets, up to four partners a node | A new node can join only existing pairs, which then hold too much. Growth one node at a time needs old sets to be broken up anyway. |
| Cells of three to six nodes, each shard within one | Bounded by construction. But with three zones one death leaves a cell of five whose lone node of one zone holds 1.67 shares, and costs 27 copies instead of 9. |
| **Trios, and spares that may stand in anywhere** | Two partners, which leaves half the allowance for spares. A death turns two nodes into spares, and its nine copies go to nine nodes. Its replacement takes those nine back. Four or five nodes are one trio and some spares, so small clusters are placed as before. |

The price is that a dead node's leading falls on two nodes, and only they can send its copies. A lost zone did that to every node anyway.

## Planning

The old planner chose single orders greedily. A move between trios is three orders, of which the first makes things worse, so `Plan` now works out destinations on a `Draft`, and
`Rebalancer` walks towards them. That also tells operators what is left. A plan only repairs, or only splits, or only levels, so a rebuild never waits for the levelling to be worked out.

Levelling lowers one sum of squares, of what nodes lead, what they hold and what each loop leads, and every change has a price. So it ends, and a second plan finds nothing.

**The first version never settled** in the simulation, though it did on paper. It moved the directory's own shard one step, which began a new leadership, which saw three
shards astride two trios and brought them back, every 7 s. Each failover also forgot the measured load, which caused 92 orders among 60 nodes. And with 150 spares it guessed other trios
from the map, which caused up to 900. I had wanted a planner with no state. It now stores three things: the weights, the trios, and the destinations of long moves.

**Random clusters found a second endless loop**, in the 2,207th. The search for the best trio is greedy, and with machines that spanned zones, its result depended on where the shards were. So one plan
allowed what the next repaired. A plan now never settles for less separation than an existing trio has. The next 2,500 clusters passed.

## Load

Turns stand in for time, as [before](slow-hosts.md#load), since they cost a checkout nothing more. The planner's weights are frozen, and replaced only when one node has been out of bounds in four
windows of 5 s. A split can't be undone, so it needs two such weighings, and an idle cluster never splits for balance.

The standard benchmark on three real nodes, at 500 checkouts a second, put the busiest at 1.01 to 1.13 in single windows, and nothing moved. Before that, two windows read 1.44 and 1.55, on starved cores.
That drew attention to two flaws in the count, both found by reading. A "second" was 50 ticks, which a busy loop stretches. And a saturated host runs fewer turns, so it would look idle and be given more.
The count is now divided by the true time, and a shard that refuses work is never taken to be lighter than was planned. Counting the refusals themselves would have let any flood split shards.

### Two shards on one loop

A shard's slot picks its loop on any node. After a hot key had cooled, a node could lead two shards on one loop and none on another. Its total was right, so every single move
made things worse, and leaders were exchanged only within a trio. Plain growth did the same, which we had not known.

On `PaperCluster`, 3 to 30 nodes had one key at 0.3 to 3 times a node's load, for 30 or 120 s, and then even load. The table counts the runs of 144 that ended with a loop at twice the mean.

| weight of loops in the sum | trades between trios | such runs | 12 to 600 nodes: loops over 1.6, and copies |
| --- | --- | --- | --- |
| 0.1, as it was | no | 25 | 6, and 2,640 |
| 0.1 | yes | 38 | 7, and 2,640 |
| **0.1** | **yes, at a tenth of the usual prices** | 18 | 0, and 2,715 |
| 0.3 | no | 14 | 0, and 2,790 |
| 0.3 | yes | 10 | 0, and 2,805 |
| 0.5 | no | 9 | not run |
| 0.5 | yes | 11 | 0, and 2,898 |

At the usual prices, a trade's six copies cost about what it gains. A higher weight looked best, but at 0.3 a hot key no longer had a node to itself, and at 1 three nodes split shards that they had no need to.
The cheap trade changes nothing until a loop is crowded. Growing from 3 nodes to 12 now ends with every loop even, where two had led double, for 51 copies in place of 45.

What is left comes from splits for load. Each puts half a shard on the next loop, so that loop has more than its share across the whole cluster, and no placement is even.
The cure is for the directory to choose a new half's slot. That was not built, since nodes work the slot out for themselves.

On real machines, trades and weighings later [moved shards without end](bugs/rebalancing-empties-a-node.md), and both were narrowed. This page's figures are from before that.

## Founding

The founding placement follows from the configuration, and no log holds it. Deriving it from the labels would have frozen the planner for ever, and an edited zone would have made nodes disagree on who holds a shard.
So `init` runs the planner and writes the result as `placement`, whose hash is part of the cluster's identity. A file without it means the old layout, which the directory then gathers into trios.

## Figures

These are from the real planner on `PaperCluster`, which carries out orders at once, with three shards a node. "Loaded" is after 200 s of even load, which allows splits. They are single runs.

| case | busiest, idle | busiest, loaded | fatal pairs | copies |
| --- | --- | --- | --- | --- |
| 12 to 600 at once, three zones | 1.04 | 1.04 | 0.33% | 2,640 |
| 12 to 597 in 159 steps | | 1.149 at the worst step | 0.34% | 14,185 |
| Then 30 deaths, one by one | 1.48 | 1.11 | 0.41% | 1,591 |
| 600, and 20 of one zone die | 1.29 | 1.13 | 0.55% | 180 |
| Founded in zones of 250, 200 and 150 | 1.00 | 1.00 | 0.69% | 0 |
| Grown to those | 1.04 | 1.04 | **0.79%** | 2,698 |
| 450, and a fourth zone of 150 | 1.11 | 1.11 | 0.67% | 1,050 |
| 999, one zone rebuilt in the other two | 1.11 | | 0.30% | 4,321 |
| That zone returns | 1.00 | | 0.20% | 5,994 |
| 600 as 0.3.0 founded them | 1.00 | | 0.33% | 1,800 |

At 999 nodes a plan took 19 ms of CPU after one death, and 1.3 s after a zone's. It runs for 2 ms in each 20, and its longest step was 1.9 ms. The very first step in a fresh JVM took 40 ms.

The whole core, simulated, grew from 12 nodes to 600 in 50 s with tiny shards, to the same 1.04 and 0.33%. Its 1,000 checkouts passed their audit.

## A lost zone

Every shard has a new leader within a second. But a node learned that a peer was dead only by waiting 640 ms for it, and among 600 it takes many seconds to have tried all 200. A saga could wait so at every step.
News from the directory would come only after its own failover and two rounds of reports. Guessing that the whole zone is dead would send requests again in every restart by zones. So `ZoneProbe`
only has the failure detector ask after the rest of a zone once three of its nodes are silent.

These are simulated checkouts' waits in ms, on 600 nodes at 12,000 a second, with one seed. The second build also had newer routing between nodes. At 150 nodes, with the probe as the only difference, the third second's p99 fell from 2,639 to 101.

| started in second | p50 before | p99 before | p50 after | p99 after |
| --- | --- | --- | --- | --- |
| 1 | 683 | 3,063 | 709 | 1,611 |
| 2 | 673 | 2,660 | 285 | 875 |
| 3 | 665 | 2,617 | 237 | 556 |
| 4 | 123 | 2,013 | 204 | 488 |
| 5 | 28 | 1,994 | 21 | 93 |

The slowest took 2.3 s, against 3.5. I did not trace why the median stays at 200 ms until the fifth second, which is when the dead peers are no longer pinged.

Nine real nodes on two cores, with one zone frozen, answered their slowest deposit in 1.0 s, and rebuilt 18 small replicas in 8 s. In `skald verify --faults zone`, every promise held in three rounds.
The gaps in service were 8.1, 1.4 and 2.1 s. The last two came when the zone returned. The first came while the nine JVMs were still new.

To take the crowd out, we ran the same drill in the simulation, with writers that try one more node every 100 ms. Over 40 seeds the longest write took 0.9 s as the zone froze, 0.2 s in the rebuild,
1.0 s at the further death and 0.3 s as the zone returned. `ZonesTest` keeps one seed.

The verifier did add to the crowd: each of its nine nodes started loops for the whole machine, 108 on twelve cores. It now sizes them for four cores. These later runs shared twelve cores with much other work, at a load average of 70 to 150.

| nodes | checkouts a second | cores that all nine got | gaps |
| --- | --- | --- | --- |
| 9 loops, and again 3 | 500 | not measured, and about 2 | The directory had no leader for `rebuild`, so the runs ended. |
| 3 loops | 200 | 2 to 5 | 10.0, 11.9 and 7.7 s |
| 1 loop, the quick compiler | 50 | 1 to 3 | 1.5, 4.9 and 31 s |

An independent tester met the first row's failure too, and traced it: a starved node had been [left out](leaving-a-member-out.md#the-price) just before the zone froze, so its shards waited for the zone.
Every promise held in the last two rows. The worst-off loop waited for a core for most of each second, and for nine tenths of it in the gap of 31 s, when leaders kept missing their 800 ms.

On 32 cores of its own, one round at 2,000 a second had a gap of 1,019 ms. Every promise held, and none of 94,383 checkouts was refused.

## Not done

- Spares are the weak point. Trios are never broken up to absorb them, so a fourth zone stays spare, and very unequal zones pass 0.7%.
- Each time three spares can form a trio they do, and give up what they shared with others. Thirty deaths cost 1,591 copies, about six times what was lost.
- Shards never merge, so years of hot keys could use up a node's allowance of splits.
