# A cluster that was founded again deleted its real backups

**Found by** an independent tester. After every volume was lost, a bare `POST /v1/admin/found` made an empty cluster. Its usual backup, with `--keep 1`, replaced the real one.

**Cause.** The request needed no code, and a backup compared only the cluster's id, which is in its configuration.

**Fix.** The bare request founds nothing. And `Lineage` lets a cluster write beside a backup only if its data goes on from it:

- From format 5, a list names its founding, by a hash of the secret that the first shard draws with its first write.
- The cluster's latest cut must be at least that of every list. That covers older lists, and folders that were all put back.

Comparing cuts alone, as was suggested, soon fails: every attempt raises the count, and so does a backup to another place. It is checked before the cut for that reason.

Beside lists that were all older than format 5, a new founding still passed once it had made as many cuts elsewhere. So from format 5 a shard also keeps the number of its last earlier cut, and no older list may be beyond that (`OldLineageTest`, `CutsTest`).

A new founding that makes that many cuts while it is itself on format 4 still passes. So pruning has a rule of its own: a backup goes only if it is shown to be of the latest one's founding.
Where a list does not say, `Foundings` looks for the secret in the tables of its first shard. A backup that can't show it stays, with a warning.

**Rejected.** Keeping every older list, which would have ended `--keep` for each cluster's backups from before its upgrade. And refusing the backup if an old one can't be read.

**Cost.** Backups of 0.3.0 and earlier have no secret, and must be deleted by hand. One of 0.4.0 has its first shard read, at most, before it is pruned. Three more requests for each backup. If `assume-lost` loses a cut's own commit, backups need a new place.

**Tests.** `BackupSourcesTest.aClusterThatBeganAgainDoesNotReplaceItsOldBackups`, `BackupBucketTest.aClusterMustGoOnFromTheBackupsThatItWouldPrune` `ContainersTest`, `OldLineageTest` and the check `old-refounding-prunes-real-backups`.
