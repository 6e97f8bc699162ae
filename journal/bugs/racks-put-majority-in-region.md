# Racks drew a shard's majority into one region

**Found by** an independent tester, on ten nodes with five copies in regions of 4, 4 and 2 nodes. One region had three racks, and the others one each.

**How it showed.** Every shard had three copies in that region, and `skald nodes` said "settled". Fifteen seconds after the region was killed, 20 of 20 objects refused writes.
A known limit had the same root: with under a sixth of the nodes outside the largest zone, a shard could lie wholly in it.

**Cause.** The planner only summed weights over pairs of copies, and a shared rack weighed as much as 11 shared zones. But what stops a shard is a count: more copies in one place than it can lose.
Pairs and counts agree for three copies, which is what the weights were made for. They disagree for five, where two in a rack are harmless.

**Fix.** A shard's *excess* is the number of copies that zones hold beyond those it can do without. `Zones` computes the least excess that any layout on the nodes allows, and every copyset must have just that.
Balance never overrules it. With two zones the least excess is above zero, and it still forces a copy out of the larger one. `init` and `nodes` say when no layout has none.

- `ClusterState.clashes` ranks excess in zones first, then on machines, then in racks, and only then pairs. So three racks' worth of pairs can't outweigh a majority on one machine either.
- If the first copysets use up a small zone too soon, the planner begins again and draws on the plentiful zones first.
- A move now chooses its leaver as well as its newcomer. With a fixed leaver, a step from five copies towards three could put a third copy in a zone.
- A cluster that was placed badly mends itself, since its shards no longer suit any copyset.

**Cost.** Balance. When 30 nodes in two zones gain one node in a third, that node gets a copy of everything, 10.3 times the mean. It used to get its share, and every shard stayed exposed. The manual says so.
Racks and machines keep the old limit of twice the share.

**Tests.** `ZoneSafetyTest` draws unequal zones and racks, and then deaths, drains, growth and resizes. It checks against its own count of what is possible, and checks that no step exposes a shard that was safe. It passed 300 clusters, and draws 60 in the suite.
`SmallZoneTest` and one case of `RebalancerTest` had asserted the exposed layouts, and now assert the safe ones.

**Considered.** Only reordering the weights would have mended the find. It would not have mended unequal zones, because the planner raised its tolerance whenever most nodes were left over.

**What the fix broke.** An older check, `three-copies-in-one-zone`, then found that a fifth node in a zone beside two zones of one got no replica. That zone now holds just one copy of each shard, so its nodes are all below the cluster's mean, and none was allowed to give.
The planner now measures a node against its *fair share*, which is what its zone lets it hold. Using that share everywhere made nearly equal zones copy too much (10.5 shares for one node, against `ChurnTest`'s limit of 10), so a share within 30% of the mean counts as the mean.
