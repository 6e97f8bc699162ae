# A store that could not be written kept its node's whole log

**Found** while [a waiting shard's hold on the log](waiting-shard-pins-log.md) was mended. The log grew by all that the node's other shards wrote, until the disk was full.

**Cause.** Only the oldest segment is trimmed, and it had entries that the store could not take. Committed entries were never relocated, since a checkpoint is normally about to take them.

**Fix.** A replica tells the log when its store can't be written, and the log then relocates its entries too. The replica soon refuses more, so they stop growing.

- On a full disk every store is stuck, and moving one after another would free nothing. So the entries of all stuck stores together must be under half of the log's excess.
- The eraser takes a segment's going as proof that the stores have its deletions. A pass is now incomplete until the segment into which such entries went has gone too.

**Cost.** Those entries are written again each time that the log has turned over.

**The second fix.** The entries first went in one frame, since an entry replaces all later ones and a crash between two frames would lose the rest. So stuck stores that together lacked over 32 MiB still held the log.
A larger frame would only have moved that limit. A new kind of record, the copy, now gives an entry a new place and replaces nothing, so the log copies up to 2 MiB from its oldest segment at a time.
Entries are then no longer in the order of their segments. Each opening lists every run of them in the segment before, and recovery drops whatever precedes a gap. We missed that one reader also assumed
rising offsets within a segment, which `LogRecoveryTest` found at once.

**What remained.** After a restart, the eraser [no longer knew of a relocation](restart-forgets-relocation.md).

**Tests.** `SharedLogTest.aStoreThatCantBeWrittenKeepsItsEntriesWithoutTheRestOfTheLog` and `evenIfItLacksVeryMany`, and `LogRecoveryTest.norDoesThatOfAStuckStoresEntries`.
