# With n1's folder lost, the node could not be replaced and no token revoked

**Found by** an independent tester. `add-node` and `token revoke` exited with "n1/node.toml does not exist", so `remove-node` had no fourth node either. `up` would not have started the survivors after a reboot.

**Cause.** [An earlier fix](lost-node-folder-stops-backups.md) mended only the two commands in which this had shown. The others still took the first node as their model, or read every node's file before they did anything.

**Fix.** `add-node`, `up` and `upgrade`'s check take the first node whose file can be read. `token` and `up` pass over a node whose `node.toml` is gone, and say so.
`renew` [fails for it](renew-passes-over-absent-node.md). `revoke` fails, after changing the rest, if such a node still listens. A file that is there but wrong is still an error, since its node may well be running.

`up` exits with 0 once the survivors are ready, because a supervisor that saw a failure would stop them too.

**Cost.** None.

**Test.** `FoldersTest.aClusterThatHasLostItsFirstNodesFolderCanStillBeLookedAfter`.
