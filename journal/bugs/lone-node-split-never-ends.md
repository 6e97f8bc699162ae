# A one-node cluster that crashed during a split stopped serving the lower half

**Found by** a sweep of seeds. On 6f556397, seed 42101537 failed `EVERYTHING_ENDS`: after a restart, one shard took a few more writes and then ran nothing, with requests queued for a minute. Nothing was lost.

**Cause.** The node crashed after the upper half had got its store, but before the map was saved. A lone node [opens any store that its map lacks](lone-node-loses-split-shards.md), and numbers their slots in order,
which gave this one slot 4. The replayed split entry said 3. The map keeps the slot that it has, so the replica ran on one loop, while `Host.deliver` went by the entry and told another loop to watch for it.
That loop never saw the upper half commit, so the split never ended. The lower half takes no checkpoint until it does, and stops once it has too much unsaved. The slot is then saved in the map, so a restart would not help.
0.2.0 did not open such stores, and so did not have this bug.

**Fix.** The map alone says which loop has a shard, and `deliver` now asks it, as the routing of frames, orders and backups does. No other code picks a loop by a slot from elsewhere.

**Cost.** None.

**On the way.** A handler hung just after the restart, and was the first suspect. A log of the split's state at each tick showed that the shard had stopped before that.

With the stall mended, the seed still failed. The simulation calls a node healthy only if its map equals the cluster's history, slots included, and this node had rightly chosen its own.
That comparison now leaves out the slots of a one-node cluster, and nothing else. With only that change the seed fails, since clients get no outcome. With both, applied to 6f556397, it passes.

The test first deleted the whole map, and failed that comparison too: an upper half that has never changed keeps no epoch of its own, and comes back at 0. By the code that does no harm
on a lone node, whose shard takes its epoch from the same map. The test now puts back the map from before the split, as the crash did.

**Test.** `LoneNodeTest.aSplitThatTheMapHasMissedEndsAfterARestart`.
