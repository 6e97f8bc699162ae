# The old cluster's backup job backed up the restored one

**Found by** an independent tester, who restored an earlier backup on the same ports and appended the old tokens, as the manual says. The old scheduled job went on, saved the new cluster under the old one's
name, and pruned the only record of the old cluster's later writes.

**Cause.** The cluster's id came from the local `node.toml`, and nothing compared it with the cluster that answered.

**Fix.** `DirectoryClient` compares them before its first request, which covers `upgrade`, `restart`, `add-node` and `remove-node` too. A backup also asks each node that it reads a cut from, since two clusters can share one
list of addresses. And it refuses [a running copy](up-of-copy-adopts-original.md) of the folder, which has the same id.

**Cost.** One more request for each command, and one for each node in a backup.

**Test.** `FoldersTest.aBackupIsOfTheFoldersOwnClusterOrFails`.
