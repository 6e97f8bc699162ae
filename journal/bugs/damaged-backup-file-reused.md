# A damaged file in the backup folder spoilt every later backup

**Found by** us, and written into the manual as a caveat. A file that the folder had was trusted by its name and size, so later backups shared the damage and reported success.

**Fix.** Each backup checks what it reuses: a table by RocksDB's own checksums and by the hash of its end that names it, and code by its hash. A damaged file is copied again under the same name, which mends earlier backups too.
A new table is checked before it is kept. A damaged list of files no longer stops later backups, only the pruning.

An earlier attempt named each table by a hash of all its contents. That could not check the tables of existing folders, and would have trusted for good any bytes that were damaged on their way from the node.

**Cost.** Each backup reads from the folder as much as it holds. The nodes' disks and the network do no more than before.

**Tests.** `FoldersTest.aBackupMendsTheFilesThatItSharesAndARestoreDeletesNoneOfThem`, and `BackupFolderTest`.
