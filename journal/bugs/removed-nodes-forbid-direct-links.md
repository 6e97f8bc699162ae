# Removed nodes made a small cluster count as large

**Found by** an independent tester, who killed both routers of six hosts that had once had 57 more nodes.

**How it showed.** Half of the reads failed, because the hosts would not write to each other directly.

**Cause.** The map keeps removed nodes for ever, and five places took its length for the cluster's size: the choice to go direct, redials, links' budgets, the scheduler and the first heartbeats.

**Fix.** They use `ClusterMap.presentNodes`, which is counted when the map changes. A cluster of over 64 nodes also refuses to drain or remove its last live router. A dead one can still go, since that is one way out of an outage. It costs nothing.

**Tests.** `RouterTierTest.removedNodesDoNotMakeAClusterTooLargeToGoDirect` and `aLargeClusterKeepsItsLastLiveRouter`.
