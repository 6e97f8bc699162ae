# A slow action made a charge only to refund it

**Found by** an independent tester, on real nodes. With a `run` of 15 ms and a provider that refused connections, the saga stayed `compensating`, and later charged and refunded.

**Cause.** A slow action begins on another thread, and the handle was shown the wrapper's stage instead of the one that `run` returned.

**Fix.** `InFlightCall.begin` opens the handle and shows it the stage, on whichever thread it runs. An exception there counts as the application's, as on the loop.

**Cost.** None.

**Test.** `RepeatedCallsTest.aSlowActionThatNeverSent*`, which failed before.
