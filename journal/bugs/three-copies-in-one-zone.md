# Adding a node put all three copies in one zone

**Found by** an independent tester. With five nodes in one zone and one in each of two others, the directory deleted the outside copies of 7 of 14 shards, and said "settled".

**Cause.** `Trios` spent both outside nodes on the best trio, and then raised its tolerance to whatever was left.

**Fix.** A place within one zone, rack or machine never suits a shard while a sixth of the nodes are outside that. If the search comes to such a trio, it begins again, and gives each trio only one outside node. Shards that the bug has placed are moved apart as a repair.

A sixth is the manual's old limit of twice a node's share. With no limit, the first node of a new zone would be sent a copy of everything, and fill its disk.

**Cost.** In such a cluster every shard has two copies in the large zone, where some had only one. So that zone's outage stops them all, but its loss leaves a copy of each.

**Test.** `RebalancerTest.everyShardKeepsACopyOutsideTheLargestDomain`, for founded and grown clusters.

**Tried again.** Without the limit, `SmallZoneTest` gets what it wants and `RebalancerTest` still passes. We kept the limit, since one node would then hold and write a copy of every shard in a cluster of any size. A safe rule must know whether the outside nodes can carry that, and no heartbeat tells the directory of a disk's room.
Every new zone begins with one node. If that one's disk filled, each shard would be left with two working copies, where it has three now.
