# Blocking code that outlasted its time-out passed the limit in flight

**Found by** an independent tester. With a limit of 4, a slow database had 51 queries open.

**Cause.** The permit was freed when the attempt ended. A read from a socket ignores the interrupt, so its thread went on.

**Fix.** `InFlightCall` counts its threads and its open requests, and `Permits` keeps the permit until there are none.

**Cost.** Code that never returns keeps its permit until its node restarts. The calls behind it show as waiting. Work in the application's own asynchronous client is still let go at
the time-out: nothing tells a slow stage from one that will never complete.

**Test.** `DeclaredLimitsTest.blockingCodeThatOutlastsItsTimeOutStillCountsAsInFlight` saw 24 without the fix.
