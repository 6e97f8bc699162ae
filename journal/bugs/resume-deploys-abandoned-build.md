# `--resume` finished the upgrade that was being rolled back

**Found by** an independent tester. An upgrade was interrupted, and its rollback stopped before its first wave. `skald upgrade --resume` then put the faulty build on every node.

**Cause.** A roll saved its progress only when a wave began, so the file still described the earlier one.

**Fix.** `upgrade` and `restart` without `--resume` first delete that file, before anything can fail. `--resume` then says that the command must be run again.

**Cost.** A mistyped `upgrade` also ends the chance to resume the one before.

**Test.** `BackupSourcesTest.aBuildWhoseDeployWasGivenUpIsNeitherSavedNorResumed`.
