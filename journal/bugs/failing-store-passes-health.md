# A node whose store could not be written passed `/health`

**Found** by an independent tester, who made one store's checkpoints fail for good. `/health` and `/health/steady` stayed 200, while the node's log grew to 90 segments in 25 s.

**Cause.** A replica's health asked only the log for its trouble. The simulation's full disk fails the log and the stores together, so it never showed.

**Fix.** It asks the store too. The metric and `skald status` already did.

**Cost.** A node fails `/health` from a store's first failed checkpoint to its next good one, though it can serve for a while from memory. If that is so on every node, every node is unhealthy, as with a log that can't be written.
`upgrade` and `restart` wait meanwhile.

**What remains.** Such a store still [keeps the log from being trimmed](waiting-shard-pins-log.md).

**Test.** `SkaldTest.aNodeWhoseStoreCannotBeWrittenIsNotHealthyThoughItsLogCan`, which failed before. Two attempts to fill a simulated disk between the log's last write and a checkpoint failed the log as well.
