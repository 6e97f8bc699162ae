# A node that returned after `assume-lost` undid the writes confirmed since

**Found by** an independent tester. n2 was down while n1 and n3 took writes. n3 died, n1 lost its disk, and `assume-lost n3` let the shard go on from n2. When n3 came back with its disk, 0 of 120 later deposits were left,
and every node was steady. That took exactly two elections in the lost time. With any other number, n3 halted.

**Cause.** A replica takes any entry at or below its commit index for one that it has. n3 skipped the new history's entries, and added the rest to its old rows.

**Fix.** [Histories](../histories.md). With it, the tester's check kept all 120 in three clusters of three, and no node halted.

**Tests.** `HistoriesTest`, `LostNodesTest`, `SetAsideTest`, and the simulation's `LossDrill`.
