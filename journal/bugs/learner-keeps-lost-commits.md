# A learner kept commits that had been given up

**Found by** the simulation, in one run of 35,000: seed 7025175 at 7cdb3928. Five seconds after `assume-lost`, a replica halted with "every leader has every committed entry, but one has another entry 146".

**Wrong guess.** The node that was given up had just returned, set its data aside, lost power and started again, 125 ms before the halt. We blamed that. The message names no node,
and a trace of the shard's frames showed that the returning node played no part.

**Cause.** A fourth node was copying the shard for a move when the commits were lost, and had installed a snapshot with three of them. The restart guard asks only members, so the shard went on without those entries.
The learner's node was a witness with its true disk, so it moved on to the new history with all its data. The new leader took up the same move, and the learner's copy met other entries at the same places.
[Histories](../histories.md) had counted two places for lost commits: the lost node's disk, and a disk that a witness lacked. This was a third.

**Fix.** An invitation to copy a shard ends with the history that it was made in. A learner whose invitation has ended takes no frame, and is dropped within a second, as one that nobody has asked for in 15 s always was.
The move then starts a fresh copy. A learner that the next group already counts on is kept, as before.

**Not chosen.** Letting the guard ask learners would save those commits, but no member knows durably who the learners are.

**Test.** `HistoriesTest.aCopyThatWasMadeForAMoveIsMadeAgain`, and the planted bug `learner-outlives-its-history`.
