# A restored cluster with empty volumes was told to found itself

**Found by** an independent tester, who restored with `--containers` and shipped only the nodes' secrets. The nodes advised `skald found`, which succeeded, and a wallet of 7 read 0.

**Cause.** Only the data folders knew that the cluster came from a backup.

**Fix.** `skald restore` leaves a file `restored` beside each node's keys. Such a node refuses `found`, and says which folder it lacks. A key in `node.toml` would have been refused by 0.2.0, whose jars a backup may hold.

**Later.** A node that takes its keys from the environment had no such file, and could still be founded. The file has gone: a restored cluster's id now begins with `skald-restored-`.
The id is in `node.toml` and in the certificates, so no way of shipping a node can leave it behind, and 0.2.0 takes it like any other.

**Cost.** None.

**Test.** `ContainersTest.aRestoredClusterWhoseVolumesWereLeftEmptyIsNotFounded`.
