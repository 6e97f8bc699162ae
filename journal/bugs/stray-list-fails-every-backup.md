# One damaged or stray file in `backups/` failed every later backup

**Found by** an independent tester, by reading. After a damaged list, each backup was written, exited with 1 and pruned nothing. JSON of some other program's could stop the backup before it began, as one of "format 0".

**Cause.** Pruning had to read every list that it kept, to learn which files are needed, and gave up at the first that it could not.

**Fix.** A list whose bytes were read but are no backup draws a warning. It does not count towards `--keep`, so N sound ones stay, and it keeps every file whose name is still in its text, in case someone mends it.
It goes when it is older than those N, unless it has a name that Skald did not give. An I/O error, or a list of a later format, proves no damage, so these still stop pruning and fail the command.

**Tests.** `FailedCommandsTest.aStrayOrDamagedListDoesNotFailLaterBackups`. `BackupFolderTest.aDamagedListStopsPruningButNotTheNextBackup` asserted the old behaviour.
It has given way to `aDamagedListIsNotCountedAndKeepsItsFilesUntilItIsOld` and `aListThatCannotBeReadStopsPruning`.
