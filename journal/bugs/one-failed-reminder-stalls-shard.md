# One reminder that threw stalled its shard's schedules

**Found** by an independent tester. One of an object's 100,000 reminders threw. The rest fired at 100 to 150 a second, and other objects' waited behind them.

**Cause.** Once one had been put off, each firing scanned its object for an earlier occurrence, and put more off while it searched.

**Fix.** A schedule that threw starts no search, a search is made once and moves nothing, and [the backlog waits apart](../schedule-backlogs.md) from other objects' schedules.

**Test.** `ScheduleBacklogTest.oneThatThrowsDoesNotMakeEachOfTheRestScanItsObject` counted 9,713 scans for 3,000 firings, and now under 300.
