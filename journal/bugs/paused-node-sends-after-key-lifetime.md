# A paused node sent calls whose keys had been forgotten

**Found by** an independent tester, on real nodes. Up to 47 payouts left 18 s after the next leader had made them, to a bank that kept keys for 12 s.

**Cause.** Only the launch looked at the clock, with a fixed 10 s. A request's timer fires in the round after it has been written.

**Fix.** Each attempt has a last moment on the monotonic clock: its time-out, or 95% of the key's life. It is checked before the action runs, before blocking work begins
and before each write. HTTP/2 writes a round's requests in one later flush, so that is checked too, and the connection is given up instead.

**Cost.** A reading of the clock for each request. A pause between the check and the system call can still let one write out.

**Test.** `RepeatedCallsTest.aShortPauseBeforeTheLaunch*`, `SecureCallsTest.aRequestThatAPause*` and `norDoesOneThat*`.
