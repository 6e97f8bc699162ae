# A backup that spanned an upgrade held the old code and migrated data

**Found by** an independent tester. The upgrade's restart made the backup take a later cut, and the restored cluster could not read 13 of 30 wallets.

**Cause.** The code was saved once, before the first attempt, and was always the first node's.

**Fix.** It is saved after each cut, from `cluster.json` as it is then, and is the newest build that any node has there. `skald upgrade` has checked that this one reads what the older stores. It now writes the file before a node runs
the new code, not after, which also keeps a killed upgrade from restarting that node on the old code.

We considered refusing to back up while builds differ. A roll that is stuck, or a dead node on the old build, would then stop backups just when they matter most.

What remains: the command believes the folder that it is given. A copy of the folder from before an upgrade still has the old code.

**Cost.** None.

**Test.** `FoldersTest.aBackupThatSpansAnUpgradeHoldsTheCodeOfItsCut`.
