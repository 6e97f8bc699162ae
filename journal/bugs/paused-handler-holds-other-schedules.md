# A paused handler holds its object's later schedules

**Found by** an independent tester. The wait stays, but is now listed.

**How it showed.** A reminder's handler was paused, so the schedule that would cancel it waited, and a third waited behind that. Neither was listed. On 0.4.0 both fired.

**Cause.** An occurrence waits for [every earlier one of its object](freeze-passes-quick-interval.md).

**Why it stays.** The third might be an invoice that reads what the paused handler writes, or a bill that it would cancel. Skald can't tell without running the paused handler. Passing it gave both wrong answers in `LateSchedulesTest`, so a pause now holds every later schedule of the object.

**Fix.** Each one that waits is listed as stalled, with the name of the schedule that it waits for.

**Cost.** A row for each, written again whenever the paused one is retried.

**Tests.** `LateSchedulesTest.aPausedScheduleHoldsLaterOnesThroughARestartAndTheyAreListed`. The check of this name shows the wait.
