# `restart` stopped a node whose peers could not reach each other

**Found by** an independent tester, after [the guard](guard-misses-cut-between-followers.md) had been mended. Every shard was down while that node was.

**Cause.** A roll went by steadiness alone.

**Fix.** It asks each node of a wave, and waits if only the test of that link fails. It does not demand the whole of `/health/safe-to-stop`, since the planner already judges the replicas. A node that the command can't reach directly is not asked.

**Test.** `RollTest.noNodeStopsWhileItsPeersAreCutApart`, and the check.
