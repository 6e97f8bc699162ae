# The feed from a time passed over sagas that a fast clock had dated

**Found** by an independent tester. While two clocks were 20 s apart and could not be told apart, five sagas ended. A feed from a time before their `endedAt` lacked them.

**Cause.** A saga is dated by the later clock, and the search took no date to be over a second ahead, so a later block seemed to prove those batches too early.

**Fix.** A shard notes the first batch that may have such a date, and the latest such date (`DatesAhead`). A search for an earlier time begins no later than that batch, and so may give older entries too. The row is written only in such a dispute, once a second, and from format 7. Dates that 0.6.0 gave have none.
We did not date the saga by the earlier clock: its end could then precede its start, and a slow clock would hide it from the list of torn sagas.

**Test.** `ClockStepsTest.theFeedFromATimeHasTheSagasThatAFastClockDatedAfterIt`. Our first version had too few later batches, so that the bisection began among the misdated ones and passed without the fix.
