# A paused reminder reordered its object's other schedules

**Found by** an independent tester, on a real node, before any release had it. Of 40 changes of a price, the last 8 fired first.

**Cause.** To keep [bills behind their ending](bills-pass-waiting-ending.md), an object with too many schedules to order had them wait for any stalled one. Those that waited were listed too, and past 32 entries the search gave up.

**Fix.** On such an object they wait only for one that has itself given way, as an ending does.

**Still open.** Over 32 single times behind such an ending can be reordered in the same way. That needs an index of an object's schedules by time.

**Test.** `LateSchedulesTest.aPauseReordersNone*`.
