# A store that could not be written kept its node's whole log

**Found** while [a waiting shard's hold on the log](waiting-shard-pins-log.md) was mended. The log grew by all that the node's other shards wrote, until the disk was full.

**Cause.** Only the oldest segment is trimmed, and it had entries that the store could not take. Committed entries were never relocated, since a checkpoint is normally about to take them.

**Fix.** A replica tells the log when its store can't be written, and the log then relocates its entries too. The replica soon refuses more, so they stop growing.

- On a full disk every store is stuck, and moving one after another would free nothing. So the entries of all stuck stores together must be under half of the log's excess.
- The eraser takes a segment's going as proof that the stores have its deletions. A pass is now incomplete until the segment into which such entries went has gone too.

**Cost.** Those entries are written again each time that the log has turned over.

**What remains.** They go in one frame, so stuck stores that together lack over 32 MiB of entries still hold the log. After a restart, the eraser no longer knows of a relocation, so it may report
those entries' data as erased up to two passes early. They still go once the store has them.

A larger frame would only move that limit, and is held in memory twice over. Several frames need a new kind of record, since an entry replaces all later ones and a crash between two frames would lose the rest.
That changes the log's recovery and its format, and was not built.

**Tests.** `SharedLogTest.aStoreThatCantBeWrittenKeepsItsEntriesWithoutTheRestOfTheLog`, and `LogRecoveryTest.norDoesThatOfAStuckStoresEntries`.
