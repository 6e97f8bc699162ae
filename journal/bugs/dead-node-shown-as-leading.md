# `skald nodes` showed a dead node as leading shards

**Found** by an independent tester.

**Cause.** The directory counted the shards that prefer a node, and those stay the same until it is rebuilt.

**Fix.** It counts the shards that each node has just reported that it leads. A silent node's load is 0.

**Test.** `GrowthTest.aDeadNodesShardsAreShownWithTheirNewLeaders`.
