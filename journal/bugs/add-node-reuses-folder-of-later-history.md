# `add-node` reused the folder of a node from an abandoned history

**Found** by an independent tester, on cd457273. A stopped cluster of three was copied, grew to four, and was put back to the copy. It then took deposits. `add-node` took the old `n4/`, and ten of
twelve wallets lost a confirmed 100, with no error. In other runs two founders halted.

**Cause.** `NodeSetup.write` took any `node.toml` for the leftover of its own interrupted run, and never looked at the data. That node had the cluster's id, a later map and higher terms, so its history won.

**Fix.** Before it lists a node, `add-node` refuses a folder that holds any file. So a folder that an interrupted run finds can only be its own. Empty folders pass, since they may be mount points.

**Test.** `FoldersTest.aNewNodeIsNotGivenTheFolderOfAnother`.

**Later.** Starting the old node by hand did the same harm; see [node-of-later-history-overwrites-copy](node-of-later-history-overwrites-copy.md).
