# Blocking work that had begun was dropped as never sent

**Found by** an independent tester, on real nodes. The work wrote a row, and then waited for a request whose connection was refused. The saga ended `compensated` with the row standing.

**Cause.** `AttemptHandle` judged by the type of the exception, and found the inner request's `NotSentException` inside what the work threw.

**Fix.** A flag, set as the work begins, decides. The handle is also closed when its attempt ends, so that work which is late, or still waits for a thread, never
begins after the call has been settled.

**Cost.** None.

**Test.** `RepeatedCallsTest.blockingWorkThatBegan*` and `anAttemptThatHasEnded*`, which failed before.
