# `restart`, `status` and `add-node` ignored HTTPS that was switched on by hand

**Found by** us, while [mending `up`](up-times-out-on-https.md).

**How it showed.** `skald restart` said that its first node was not ready, though it served HTTPS.

**Causes.** Only `up` changed the addresses in `cluster.json`, which `status` reads too, and only for stopped nodes. `add-node` gave every node on loopback plain HTTP.

**Fix.** `restart` notes each node's scheme as it restarts it, and the roll then asks at the new addresses. `up` also notes it for a node that is already healthy there. An added node serves HTTPS if the node whose settings it copies does.

**Cost.** None. An address that is not on loopback may be a proxy's, so it must still be changed in `cluster.json`.

**Test.** `FoldersTest.restartAndAddNodeFollowHttpsThatWasSwitchedOnByHand`.
