# With a home, leaders stayed uneven

**Found by** an independent tester, with five copies on 15 nodes in three zones, and `--home a,b`.

**How it showed.** The home's nodes led 3, 2, 2, 3 and 5 equal shards in a settled cluster.

**Cause.** The three copysets have 2, 2 and 1 of the home's nodes, so even leading needs uneven data. But the planner pinned every shard with a member that may not lead, so that barring a node copies nothing. With a home, that is every shard.

**Fix.** Only a member that is barred, silent or leaving pins its shard.

**Cost.** A change of home may now copy a few shards, and disks are less even, within the same bounds.

**Test.** `FivePlacementTest.leadersAreSpreadEvenlyOverTheFirstHomeThatIsUp`. It had asserted that nothing is copied, on just this layout, and never looked at the load.
