# A late schedule passed an interval that kept up

**Found by** an independent tester, in [our fix](lagging-interval-delays-other-schedules.md).

**How it showed.** An invoice saw one of the five ticks before it after its node was frozen for 8 s, and two of five behind a burst of other objects' timers.

**Cause.** A schedule that was over a second late took that to mean that its object's interval could not keep up, and passed it.

**Fix.** This was the third break of the order among an object's schedules, and each came from deciding which occurrence could safely be passed. Now none is, unless its turn has run and failed. That also mends pauses: an invoice passed paused ticks, and bills ran on past a paused ending.

The search for an earlier occurrence stopped at a page of rows that tombstones had cut short. It now reads on. We saw that in the code, and it has no test.

**What failed.** Searching before every firing needs no record of what was put off. But 100,000 punctual timers, 20 to an object, then took 6.8 s where they had taken 1.0 s, in one run each on a busy machine. So a shard searches only for 15 s after its leader begins, or after a schedule that was put off falls due.

**Cost.** A schedule is late by the [lag of its object's interval](lagging-interval-outlives-its-cancel.md), and [waits out a pause](paused-handler-holds-other-schedules.md). While any schedule of a shard is failing, all its firings pay for the search.

**What is left.** An object with over 32 schedules is [ordered only in part](bills-pass-waiting-ending.md).

**Tests.** `LateSchedulesTest.anIntervalIsNotPassedBehindAnotherObjectsBurst` and `aPauseChangesNoBill`.
