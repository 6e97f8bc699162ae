# A fast clock that had been set left its ceiling behind

**Found** by seed 1404760199087 at 1b0c6bab, whose archive had no later second to restore for ten minutes.

**Cause.** A follower's clock was 600 s fast, and was set as its node restarted. Its first frame after that echoed nothing, so it lowered the leader's floor for that clock and left the ceiling.
The third replica was silent. The leader's own clock lay between that floor and that ceiling, so the two seemed to agree, and the shard's time was the ceiling, with no doubt, until the next round trip.
The shard took the archive's cut for that second, and its stamps took every other shard there. For that round trip `turn.now()` was also 600 s ahead, which breaks a promise of its own. 0.5.0 has the same code.

**Fix.** A reading that is over a second below a peer's ceiling, after allowing for its own round trip, outdates that ceiling.

**Rejected.** Naming cuts by the shard's date, which is never a second ahead. That leaves `turn.now()` wrong. And a leader that wakes from a pause has a stale floor, so it would run turns that belong after the cut.

**Wrong guess.** We had blamed the backup that followed. It only had to name a cut after the latest.

**Tests.** `ShardClockTest.aFastPeerThatRestartsWithItsClockSetLeavesNoCeilingBehind`, and `ArchiveTest.aFastClockThatIsSetAsItsNodeRestartsDoesNotTakeTheCutsAhead`.
