# Released calls stayed held for two minutes after a change of leader

**Found by** an independent tester, who once saw four calls stay "held since a restore" for over 30 s after `release-calls`, just as a node had rejoined.

**Cause.** The release is a row, but the walk that makes held calls due lived only in the leader that took the command. Under the next leader, the rest
waited for their recheck after 120 s. In virtual time, with a crash right after the command, none of 800 calls had gone a minute later.

**Fix.** Every leader of a shard that has ever been released walks the stalled list once. It asks whether there was a release, and not whether work
is in doubt, because `end-recovery --all` can clear the doubt before the walk is through.

**Not chosen.** A stored mark for the end of the walk would save later walks, but is more state to carry through splits and migrations.

**Cost.** One background pass over the stalled list, 256 rows a tick, at each change of leader. A shard that was never restored pays nothing.

**Test.** `RestoreTest.theNextLeaderGoesOnWithARelease`, which failed before. `checks/finds/upgrade-loses-a-node` no longer sleeps before its release.
