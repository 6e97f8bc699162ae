# Folders that were put back halted each leader of the directory

**Found by** an independent tester, who put three nodes' folders back from before `add-node`, beside the added node. Nodes halted six times in 30 s, with "Index 3 out of bounds".
0.3.0 had kept such a copy, and its test had been weakened to put the configuration back too.

**Causes.** The directory checked that it listed every holder of a replica only after `assume-lost`. And at every start a node listened to all of its `knownNodes`, however often the directory had shown that there were fewer.

**Fix.** The directory always makes that check, and otherwise plans nothing and refuses commands with the reason. That also covers a deposed leader that hears of a new node.
Once the directory has vouched for a map with fewer nodes than `knownNodes`, the map records that number as refuted, from format 5 on.

We rejected listing the unknown nodes as removed, which needs no new encoding. If the old folders were the mistake, that would have stopped the nodes with the true data.

**What can't be detected.** A node that meets the later one before its own directory sees just what one old disk sees in a sound cluster, and must follow it. For the same reason nobody can tell:

- Folders that are all put back, with no node added since. The next backup does notice, if [one was taken in between](refounded-cluster-prunes-real-backups.md).
- A node that was given up, and meets only an empty or old disk. Neither holds any byte that was written after the command. A record in `node.toml` would help only where the command can write that file, and we did not try it.
- A node that was given up under 0.3.0, which recorded that nowhere.

**Cost.** None on a sound cluster.

**Tests.** `StrangersTest`, with 0.3.0's cases again, and `aDirectoryThatIsPutBackBesideALaterNodeRefusesToPlan`.
