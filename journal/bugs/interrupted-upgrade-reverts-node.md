# An interrupted upgrade put a node back on the old code

**Found by** an independent tester, who stopped `skald upgrade` while it waited for n1. That node ran on and migrated 12 wallets, which got 500 after the next `down` and `up`.

**Cause.** `cluster.json` was written only once the node was healthy.

**Fix.** It is written before the node is stopped, and written back if the node does not start. The same change gives [a backup the right code](backup-across-upgrade-has-old-code.md).

**Cost.** None.

**Test.** `FoldersTest.anUpgradeNamesTheNewCodeBeforeANodeRunsIt`.
