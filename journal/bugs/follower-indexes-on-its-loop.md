# Every 30 s, a node stood still while it indexed all that its followers held

**Found** by our own timing of 0.3.0 against 0.2.0: at 5,000 checkouts a second the p99 was four or five times what it had been, with only 5% more CPU. See [what the fixes cost](../cost-of-the-fixes.md).

**Cause.** The fix for [a raised retention](raised-retention-forgets-keys.md) made each replica read two rows every 30 s, to learn what its store must keep. A follower keeps its batches packed until
the checkpoint, and any look-up indexes them all. So eight followers each indexed all that they held, in the same tick of the loop, and did the rest on the loop too at their next checkpoint.
The pause grew with the batches held, which no step on a loop may do.

**Fix.** As a follower takes a batch, it notes the changes to the one table that it reads. `Generation.find` answers from those.

**Cost.** A follower now decompresses each batch once as it arrives.

**Tests.** `RowsTest.aFollowerReadsABackupRowWithoutUnpackingItsOtherRows` fails without it. `aFollowerReadsTheLatestBackupRowsWhateverItHasIndexed` checks the answers against a model.

## On the way

- We blamed the pacing, then the log's end mark, then the compiler's warm-up. All three were wrong. A profile of 20 s showed nothing, since it fell between two pauses.
- What told was a sweep of one rate, six times over, on an idle machine. In all three runs the second and fifth steps were slow (p99 56 to 62 ms and 77 to 83 ms) and the third and sixth were not (18 to 23 ms).
  That is a period of about 30 s. A profile of 75 s, counted by the second, then showed `Retention.load` in two bursts 30 s apart.
- Reading only the store's copy of the rows would have cost nothing. But after a restart with a longer retention, the row that says so may not be saved yet, and the next checkpoint would drop keys early.
