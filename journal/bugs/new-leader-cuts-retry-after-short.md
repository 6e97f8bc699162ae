# A new leader could repeat a call before its `Retry-After`

**Found** by us, as the cost of [an earlier fix](fast-clock-stretches-retry-after.md), which had narrowed the promise to fit.

**Cause.** While nothing shows which of two clocks is wrong, a call's row is due by the earlier, and the wait is also timed. That timing was in the leader's memory, and for 4,096 calls at most.
Without it, a slow clock that was put right made the call due at once.

**Fix.** From format 3 the call's row holds the timing: the wait's length, its end by the later clock, and which leader began it when. Another leader knows only that it began before that leader took over,
and counts from then. The wait is over when either the timing or the later date says so. Nothing is kept in memory.

**Cost.** 40 bytes in such a row. If the later clock was the wrong one and the leader changes, the wait can begin again. Until the roll from 0.2.0 has ended, a wait in such doubt goes by the earlier clock, as all do on 0.2.0.

**Test.** `UnknownChargeTest.aWaitThatASlowClockDatedOutlastsItsLeader`.
