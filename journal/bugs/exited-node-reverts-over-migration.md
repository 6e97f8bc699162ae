# A node that exited on a new build went back to the old one over migrated values

**Found** by us, by reading, after [a like fault](interrupted-upgrade-reverts-node.md).

**Cause.** A node serves its peers before it is ready, but `skald upgrade` took any node that had exited for one that had never run.

**Fix.** It goes back only if nothing in its data folder has changed, or if the old build reads all that the new one stores. Otherwise it keeps the new code, and the command says how to go on. The directory's record of
builds would not do as evidence: a node may lead before it reports, and a lone node's directory is down with it.

The first version stopped the upgrade, with the node down, at anything in that folder that could not be read, such as a volume's `lost+found`. Those are now passed over.

**Cost.** That node stays down until `skald up`.

**Test.** `FoldersTest.aNodeThatMayHaveMigratedValuesKeepsTheNewCodeThoughItExits`.
