# An added node dialled its peers' old addresses

**Found by** an independent tester, who changed the peers' addresses in every `node.toml`, as the manual allows, and later ran `add-node`.

**How it showed.** The command succeeded, and the node never joined.

**Cause.** Its file got the addresses from the directory, which records them once.

**Fix.** Each address comes from that node's own file in the cluster's folder, or else from the file that the new one is modelled on, and only then from the directory. The command reads each file once more.

**Test.** `ClusterSetupTest.anAddedNodeGetsItsPeersPresentAddresses`.

**Still open.** `skald nodes --json` shows the addresses with which nodes were listed. To move an added node, list it in the others' files too.
