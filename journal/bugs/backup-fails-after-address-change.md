# After the nodes' addresses changed, no backup succeeded

**Found by** an independent tester, who changed the client ports in every file. The cluster served, but `skald backup` went to the old ports, with the admin token.

**Cause.** It took the addresses from the directory, which records them once.

**Fix.** It takes a node's address from `cluster.json`, as every other command does, and from the directory only for a node that the file lacks.

**Cost.** None.

**Test.** `FoldersTest.aClusterIsBackedUpAtItsNewAddressesAndWithoutALostNodesFolder`.
