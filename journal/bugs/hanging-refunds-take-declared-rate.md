# Hanging refunds took the whole of a declared rate

**Found by** an independent tester. With a limit of 10 a second and 100 refunds hanging, healthy charges waited up to 10 s.

**Cause.** Our own [fix for held-up requests](held-up-requests-pass-the-rate.md). An unanswered call counted against the rate until it timed out or a later call was answered. Once hanging calls held
every permit, no later call could go. Undos also counted as quick because their action was.

**Fix.** An undo is taken to arrive within 150 ms, as in 0.2.0. Any other call is taken to have arrived after a second, since one action's hanging calls held up another's in the same way.

**Still open.** A call that hangs can't be told from one that is held up on its way. So requests can pass the rate after a hold-up of over a second, or of over 150 ms for undos.
`DeclaredLimitsTest.requestsThatAreHeldUpForSecondsDoNotBunch` is expected to fail. By calculation, hanging calls of a quick action get half the rate.

**Test.** `DeclaredLimitsTest.hangingCallsDoNotKeepTheRateUntilTheyTimeOut`. Without the fix, the healthy call was not made. The rule for undos has no test of its own.
