# A backup saved a build that `skald upgrade` then took back

**Found** by us, as the price of [naming new code before it runs](interrupted-upgrade-reverts-node.md).

**Cause.** A backup saves the newest code that the cluster's file names.

**Fix.** An upgrade holds a file lock while it tries its first node. A backup waits for that, and starts again if it finds one after its cut. Waiting for the whole upgrade would have held backups up for hours on a large cluster.

**Test.** `FoldersTest.aBackupDoesNotSaveCodeThatAnUpgradeTakesBack`.
