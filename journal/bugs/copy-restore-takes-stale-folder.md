# `restore --from-copy` took a data folder that its node had left

**Found by** an independent tester. The nodes' data had once been moved, by `data` in `node.toml`. The restored cluster went back to the day of the move.

**Cause.** The command read `dataDir` in `cluster.json`, which is written once.

**Fix.** `CopiedData` goes by `node.toml`, as the node does, and follows an absolute path from the original folder into the copy. It refuses if the data has moved out of the copy while an old folder is still there, or if another folder in the copy
has a later log of the same node, as `SKALD_DATA` can cause. A folder without stores no longer counts as a replica, since `init --hosts` leaves such folders behind on the operator's machine.

**What can't be detected.** `SKALD_DATA` that named a place outside the copy, for most nodes, after they had run without it. Nothing in the copy records that.

**Cost.** A `node.toml` that is there must now be readable.

**Test.** `BackupSourcesTest.aCopyIsRestoredFromTheFolderThatItsNodeUsed`.
