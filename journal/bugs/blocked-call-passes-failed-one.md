# A call that waited for room passed one that failed meanwhile

**Found by** an independent tester. 0.4.0 fails too.

**How it showed.** With the Java client's queue full, a call was passed 300 ms before an earlier one failed with 403. It was applied in 12 of 20 tries, where the manual promises 429.

**Cause.** A call joins its object's line only once it has room. The failure freed that room, and the line was forgotten before the call came.

**Fix.** A call that must wait notes its line, and is held if a call of that line fails with no verdict during the wait.
A second tester showed the same for a failure that had come, but had yet to be reported: `blocked-call-passes-failing-future`. That holds it too.

**Not covered.** Behind an unknown outcome, such a call gets 429, where the manual says 412.

**Test.** `CallsTest.norDoesOneThatWasWaitingForRoom`, and the check of this name.
