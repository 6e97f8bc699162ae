# Quiet shards were never rebuilt if one node was 50 ms further away

**Found by** an independent tester.

**Cause.** A move or a split needed every member to have been heard in the same 30 ms. Quiet members answer once in 100 ms, so the windows of a near and a far one never overlapped.

**Fix.** The window is a little over a heartbeat, so they always do. The other condition, being within 16 entries, could starve a distant member of a busy shard in the same way. One that has [kept level](safe-to-stop-during-snapshot.md) for a second now qualifies too.

**Cost.** A split may begin up to 0.1 s later after a member's death than before, which it survives as it does a death during it.

**Test.** `HealingTest.quietShardsAreRebuiltAndSplitThoughOneNodeIsFarAway`.
