# Two clocks that were slow in turn ended a wait early

**Found by** seed 458 of the simulation, soon after its clocks began to hand their errors on.

**Cause.** One node was 2.2 s slow, and crashed as another became so. The dead node's last reading still counted, so two slow clocks outvoted the right one, and a wait began in the past.
[The fix for fast clocks](clocks-wrong-in-turn-expire-keys.md) ended the round trips only of peers that were ahead, on the view that no other reading can make anything early. That holds for the end of a wait, and not for its start.

**Fix.** A step back ends the round trips of peers that were behind, just as a step forward does for those ahead.

**Cost.** One more comparison at each reading of the clock, and a round trip after such a step.

**Test.** `ClockStepsTest.clocksThatAreSlowInTurnShortenNoWait`.
