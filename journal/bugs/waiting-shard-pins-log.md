# One waiting shard kept a node's whole log

**Found by** an independent tester, who killed two nodes of four. The survivors' logs grew by all that their other shards wrote: 253 MiB against a `retainedLog` of 16.

**Cause.** A shard with no leader has a last entry that is not known to be committed, and so can't be checkpointed. Its segment stayed, and only the oldest segment is ever trimmed.

**Fix.** The log writes such entries again at its head (`Relocation`). They are ordinary records, so 0.2.0 reads them. Three things keep that safe:

- They go in one frame. An entry replaces all later ones, so a crash between two frames would lose the rest.
- The writer drops the relocation if the replica has written anything since the entries were read.
- A read that finds its segment trimmed looks the entries up again. A replay would otherwise take the empty answer for the end of the log.

Entries that are known to be committed are moved only [if the store is stuck](stuck-store-pins-log.md), since the eraser takes a segment's going as proof that the store has its deletions.
Trimming segments in the middle was the other way, but each segment's opening indexes the one before it.

**Cost.** Those entries are written once more each time that the log has turned over.

**Tests.** `SharedLogTest.entriesThatCantBeCheckpointedAreKeptWithoutTheRestOfTheLog`, and `LogRecoveryTest.relocationLosesNothing`. An older test of `SharedLogTest` required the log to be held back by such an entry. It now uses one that is known to be committed.
