# A backup of 0.4.0's nodes held a build that none had run

**Found by** us, from a lead that [an earlier fix](backups-keep-abandoned-build.md) left.

**How it showed.** On one node of 0.4.0, the command given to `skald upgrade` failed. The new build differed only in a handler's body. This release's `backup` saved it, and after a restore a deposit of 199 cents left 100.

**Cause.** A node of 0.4.0 reports only its manifest. `RunningCode` asked the earlier installations only if no build in `cluster.json` had that manifest, and the file named the abandoned build for every node.

**Fix.** They are asked too if the deploy of the node's build began and did not end. If several builds fit, the backup holds no code and says so.

**Rejected.** Always asking them. Any cluster that had ever changed only a handler's body would have had no code in its last backup before the upgrade.

**Not covered.** A deploy that ended without restarting a node of 0.4.0, because `up` had not started it or `--force` found no node. The command says so then, and until that restart a backup may hold the new build.

**Tests.** `RunningCodeTest.aBuildWhoseDeployDidNotEndIsInDoubtIfAnEarlierHasItsManifest`, and the check `old-nodes-back-up-abandoned-build`.
