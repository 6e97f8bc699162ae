# `upgrade` put a node that timed out back on the old code

**Found** by us, by reading, after [its sibling](interrupted-upgrade-reverts-node.md).

**Cause.** Any failure to pass `/health` in time was taken for a failure to start. But a node leads shards, and migrates values, while other replicas of its own still catch up. The old code could not read those values.

**Fix.** A node that listens keeps the new code, and the command says how to go on. One that has exited, or has not begun to listen, still goes back.

**Cost.** If such a node never becomes ready, going back takes `down`, `upgrade` and `up`, since `upgrade` restarts no node of an unsteady cluster.

**What remains.** A node that serves for a while and then exits, before it has once passed `/health`, still goes back. Values that it migrated wait for the next upgrade.

**Test.** `FoldersTest.aNodeThatHasStartedOnTheNewCodeKeepsItThoughItIsNotReadyInTime`, which failed before. A bare HTTP server stands in for the node, so the test shows the command's choice and not the migration.
