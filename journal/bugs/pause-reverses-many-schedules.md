# A paused reminder reordered its object's other schedules

**Found by** an independent tester, on a real node, before any release had it. Of 40 changes of a price, the last 8 fired first.

**Cause.** To keep [bills behind their ending](bills-pass-waiting-ending.md), an object with too many schedules to order had them wait for any stalled one. Those that waited were listed too, and past 32 entries the search gave up.

**Fix.** On such an object they wait only for one that has itself given way, as an ending does.

**What was left.** Over 32 single times behind such an ending could be reordered in the same way. [A later fix](many-schedules-fire-out-of-order.md) replaced this one.

**Test.** `LateSchedulesTest.aPauseReordersNone*`.
