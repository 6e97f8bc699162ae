# An interval was cut to whole milliseconds, and fired early

**Found by** an independent tester: a seventh of a second was stored as 142 ms, and a firing came 267 ms early within 45 s.

**Cause.** `Duration.toMillis` rounds down, and the error adds up with every period.

**Fix.** Such a period fails the turn that sets it. Rounding up would never be early, but would lose an occurrence now and then in silence. Storing nanoseconds needs a new encoding and a remainder in every
row, for a rate that a shard's clock can't tell from its neighbours. Stored schedules are whole milliseconds already, and go on as they were.

**Test.** `SchedulesTest.aPeriodThatCanNotBeKeptIsRefused`.
