# A new call passed those that the Java client was holding

**Found by** an independent tester. Write 1 got a 500, which held 2 to 5. The caller repeated 1 and passed 6 before it could know of the others, and 6 was applied ahead of them.

**Cause.** The hold ended with the first future.

**Fix.** `Holdback` keeps the failed and held calls in order. A call with the oldest one's key is its repeat, and goes. Any other is held while the oldest one's future is open.

**Rejected.** Holding new calls until every such future has failed. A caller that passes a new call as each one ends would then never have one succeed again. So a caller that has seen a failure, and passes a new call in place of the repeat, still goes ahead.

**Cost.** Other callers of that object can get 429 for as long as held calls are being repeated.

**Tests.** `CallsTest`: `aNewCallBehindARepeatDoesNotPassTheCallsThatAreHeld` and `aCallerThatPassesANewCallAsEachEndsIsNotHeldForEver`.
