# The backup that was advised for going back could not be restored by 0.2.0

**Found by** an independent tester, who used the new release's command to back up a cluster that still ran 0.2.0. That release then refused the backup as format 3.

**Cause.** A backup was stamped with the newest format that the command knows, whatever the cluster had written.

**Fix.** It is stamped with the format that the cluster has agreed, which is read after the cut.

**Cost.** None.

**Test.** `FoldersTest.aBackupHasTheFormatOfItsClusterAndNotOfTheCommand`.
