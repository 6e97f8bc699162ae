# `turn.now()` went back when a replica returned

**Found** by an independent tester. With one clock 0.9 s fast, a restart of another node stepped the time of six objects back by 728 to 858 ms.

**Cause.** Of two clocks the later is followed. When the third outvoted it, the time held still only for a step of up to 200 ms, and a new leader held nothing.

**Fix.** [A certain time is a floor for all later ones](../what-a-shards-time-guarantees.md#a-time-that-never-goes-back). The time now stands for up to a second instead.

**Test.** All four cases of `ClockStepsTest.noTurnIsDatedBackWhenAFastClockIsOutvoted` failed before.
