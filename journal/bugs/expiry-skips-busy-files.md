# Files that expired during a compaction waited for the time to move on

**Found by** CI, where `ErasureTest.aJournalFileFromAFastClockKeepsNoLaterOne` failed once: after 30 s an expired journal file was still on the disk.

**Cause.** `Expiry` runs on the store's thread, so it passes over a column family that a compaction or an erasure pass is using. It counted on the next round, but a round is due only when the shard's
time has gone on by a second. The test gives the time once, and starts a pass at the same moment. On a node the time usually moves on, so the file went a second later. It stands still while one node is down
and another's clock is slow, and an erasure pass deleted only the expired files that come after one that must stay. Five other cases in that class could lose the same race, to the joining of small files or the merging of a full window.

**Fix.** Whenever `Compactor` lets go of a family, the store's thread looks again for what has expired.

**Cost.** One short scan of the journal's notes, at most, for each compaction.

**Test.** `ErasureTest.whatExpiresWhileItIsInUseIsDeletedAfterwards` holds both families while the time is given. Without the fix it fails just as CI did.

**What failed.** The race never showed when we repeated the old test, 100 times on idle cores and for four minutes on crowded ones, so the cause was found by reading, and we can't prove that CI met this one and no other.
Giving the time again and again in the test would have hidden the gap. The new test's first version had a race of its own: it counted the files after letting go, when the fix might already have deleted them.

**Another race in the same class.** Repeating the whole class, eight at a time on four cores, failed `checkpointedEntriesLeaveTheLogAfterTwoPassesThoughAPeerWantsThem` in 9 of 104 runs. We first blamed reused segment files.
A line printed at each [relocation](waiting-shard-pins-log.md) showed the cause: the test never told the log that its entries were committed, so the log was free to move the last one, with the secret, past the closed segments.
The test now appends as a replica does, with the index that is committed. On a node, a quiet shard's last entries can be moved like that just after a restart, before the replica has said what its store holds.
They then leave at the third pass, not the second, which is still within `eraseWithin`.
