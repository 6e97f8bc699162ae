# The log lost relocated entries without noticing

**Found** by seed 460073365, in which a shard never got a leader.

**Cause.** Erasure copied a replica's entries into the log's last frame, and deleted their old segment. The power failed before another frame was written, and a bit then flipped in the copies. Recovery takes damage to the last frame for a torn write, and reports nothing.
The replica had also lost its store, and took the missing entries for trimmed ones, which are committed. It waited for ever for a peer that had them.

**Fix.** Nothing is trimmed while the last frame is a relocation, and the writer seals such a frame at once, in the same segment. A later frame is what proves damage.

**Rejected.** Saving `log/end` before the originals go. That save can fail, which needs a path of its own. And a restart would replay the copies and trim the originals with no mark saved.

**Wrong guess.** We had taken it for [the known wait](two-sound-replicas-wait.md).

**Test.** `SharedLogTest.noFlippedBitSilentlyLosesRelocatedEntriesWheneverTheProcessEnds`, which fails on the old code. The seed passes too, but the added frame changes its draws.
