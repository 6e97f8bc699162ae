# A leaderless shard's refusals blamed a disk that had been mended

**Found by** seed 79,521 of the simulation.

**How it showed.** A minute after a full disk had room again, every node still answered "the shard has no leader that answers: ... the disk is full". The shard was waiting for something else.

**Cause.** A gateway kept the last trouble that any replica had named, for as long as requests kept its search for a leader going.

**Fix.** It forgets a trouble once the same replica answers with none. That costs nothing while a shard has a leader.

**The wait itself was right.** One node had lost a store and another's disk had gone back, so the first needed its store put back. It also had a flipped bit in an old entry, and so said that its *log* was incomplete.
The simulation's operator knew only the other wording, and now acts on both.

**Test.** `LeaderSearchTest`.
