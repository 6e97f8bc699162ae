# Work that was put off did not see the time that a simulation skips

**Found by** the seeded simulation: seed 823058 at 7bea864e8, with `EVERYTHING_ENDS`. Later changes gave that seed another course, on which it passed with the bug still there.

**How it showed.** One node was killed again and again, and kills in the middle of an event made it [a suspect](../fatal-work-and-the-next-leader.md), to be put off for 32 s. Half an hour and 248 tries later it was still waiting.

**Cause.** A simulation skips idle time to the next timer, here the event's next try. The wait was counted by `Loop.millis`, which leaves skipped time out, and that half-hour had only 20 s that were not skipped. On a real node the two clocks are one, so there the event would have run after its 32 s.

**Fix.** Both of a suspect's waits are counted by `Loop.elapsedMillis`, which exists for this. The audit is unchanged, and a real node does just what it did.

**A wrong guess.** We first suspected the recent changes to schedules. But the shard's `nextWorkDue` equalled its `nextDue`, which rules a schedule out.

**Test.** `FatalWorkTest.theWaitPassesWithTheTimeThatASimulationSkips`. With this change alone, the seed passes at 7bea864e8.
