# A callback heard twice that its call's outcome was unknown

**Found by** an independent tester. `Callback.unknown` ran again when the attempt that `skald retry` had granted failed too.

**Cause.** Each giving up told the callback.

**Fix.** A call that has been granted an attempt has already told it.

**Cost.** None.

**Test.** `RepeatedCallsTest.itsCallbackHearsThatOnceThoughARetryFailsToo`.
