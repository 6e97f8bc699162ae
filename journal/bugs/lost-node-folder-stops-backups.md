# With one node's folder gone, `backup` and `remove-node` refused

**Found by** an independent tester. It was a regression from [the check for copies](up-of-copy-adopts-original.md), which read every node's `node.toml`, and so failed just when a disk had been lost.

**Fix.** That check passes over a node whose file can't be read. The cluster's id, and a backup's settings, come from the first node whose file can be, so a backup now also works without `n1`.

**Cost.** None.

**Test.** `FoldersTest.aClusterIsBackedUpAtItsNewAddressesAndWithoutALostNodesFolder`.
