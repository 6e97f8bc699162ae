# A call passed one whose future was about to fail

**Found by** an independent tester, who passed calls to the Java client until an earlier one's future failed with 403. Now and then the last of them was applied.

**Cause.** The hold ended when the call's inner future was done. The caller's future derives from that one, and is done a little later.

**Fix.** `AsyncClient` makes the caller's future before it queues the call, and `Call.reported` needs both to be done. The caller's alone would not do, since a caller can cancel it.

**Tests.** `CallsTest.aCallIsHeldUntilTheFutureOfTheOneBeforeItHasFailed`, and `checks/finds/call-passes-failing-future`.
