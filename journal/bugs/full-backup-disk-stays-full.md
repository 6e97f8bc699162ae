# A full backup disk stayed full

**Found by** an independent tester, by reading. The files of failed runs stayed, and deleting old lists in `backups/` freed nothing, so no backup could succeed again. Files are named by their contents, so nobody could tell by hand which to delete.

**Cause.** Files that no list names were deleted only after a backup had succeeded.

**Fix.** They are also deleted when the command starts, and when it gives up. `--keep` still deletes no backup until a newer one is whole, so on a full disk it is the operator who chooses which lists go.

**Cost.** A run no longer reuses what a failed or killed run had copied. The attempts of one run still do. Sweeping only when the disk is full would have saved that, but Java tells of a full disk or quota only in the locale's words.

**Test.** `FailedCommandsTest.aBackupFreesWhatNoListNamesEvenIfItFails`.
