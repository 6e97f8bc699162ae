# `renew` signed with another cluster's key

**Found by** an independent tester. 0.4.0 fails too.

**How it showed.** An operator who keeps `authority.key` off the machine brought back the wrong one. `skald renew` succeeded and replaced every node's certificate, and no node could then start.

**Cause.** Nothing compared the key with the authority's certificate, or that with the one which the nodes trust.

**Fix.** `renew` and `add-node` make both comparisons before they write. The authority's key is now read as a node's own is.

**Test.** `ClusterSetupTest.anotherClustersAuthorityChangesNothing`, and the check of this name.
