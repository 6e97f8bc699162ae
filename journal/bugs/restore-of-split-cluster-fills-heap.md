# A restored cluster that had split filled its heap

**Found** by an independent tester. A cluster that had split from 3 shards to 36 was restored on one node, which halted with a full heap after 4,400 checkouts. 0.2.0 did the same.

**Cause.** A restored cluster has the old one's founding `shards`, but new founders. A node worked out from those two how many replicas share its buffers and open files: 3, where it held 36. The default of `shardsPerNode` comes from the same two, so a grown cluster was restored with a lower one, down to 0, and split too little or never when it grew again.

**Fix.** A node counts the stores in its folder when it starts, and shares its budgets among those if they are more. That also mends clusters that have been restored already. `restore` writes a `shardsPerNode` from the backup's shards if none is set and the default would be lower.

**Not taken.** Sizing the buffers by a `shardsPerNode` that `restore` rounds up. It would split shards at once, a value that suits one node would pass into later restores on many, and an inherited value would still be too low on fewer nodes.

**Still open.** The count is taken only at the start. A node that comes to hold far more than `3 × shardsPerNode` replicas while it runs, because shards are split by hand or most nodes are removed, keeps its larger buffers until it restarts. Three nodes of 768 MiB that were split by hand from 2 shards to 32 took 8,545 checkouts with notes of 20 KB before one halted.

**Test.** `NodeConfigTest.buffersAndFilesAreSharedOutAmongAllTheStoresThatTheFolderHolds` and `GrowingTest.aGrownClusterIsRestoredWithAsManyShardsForEachNode`. `NodeConfigTest.buffersStayWithinTheirShare*` is expected to fail.

**Later.** A node that gained replicas while it ran had the same fault. `MemoryShares` now divides the batches' and the cache's memory again whenever the topology changes, and each replica takes its share at its next tick.
A counter shared by all replicas would use memory better, but every loop would write to it at every batch. Open files are still divided at the start.
The test is `NodeConfigTest.buffersStayWithinTheirShareAsARunningNodeGainsStores`.
