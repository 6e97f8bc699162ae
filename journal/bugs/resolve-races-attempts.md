# `skald resolve` raced the call's own retries

**Found by** CI, where `OperatorCommandsTest.aPaymentFoundToHaveBeenMadeLetsItsCheckoutFinish` failed now and then with "an attempt at that call is
under way; try again when it has ended". An independent tester then met that 409 about 150 times in some 1,200 uses under faults.

**Cause.** A stalled call is still retried. `Resolutions.resolve` rightly would not settle a call behind the back of an attempt, but it only refused,
and nothing kept the next attempt from starting. Against a service that hangs, a call is in flight most of the time.

**Fix.** The finding is checked at once, and then waits in the leader's memory. It is recorded in the batch that records the attempt's end, before
`Calls.dispatch` can begin another. If the attempt settled the call, that outcome stands: the operator gets 200 if it is just what they said, result
included, and otherwise 409 with what happened. A new leader knows nothing of the wait, and the request is answered "unknown", like any other.

A request can't wait for ever, while an action's time-out has no bound. After 11 s the answer is 429, which the command repeats by itself, and the
call rests for a minute after that attempt, so that the next try finds it idle.

The finding was parsed as the owner's code, so `resolve` also failed for an owner in quarantine. It is now parsed as the service's.

**Considered.** Refusing `--not-applied` when the awaited attempt gets no answer. But an attempt that ended a millisecond before the command came is
no different, and the operator's word is already "and never will be". Retrying in the command alone would still lose to a service that hangs.

**Cost.** `resolve` can take as long as an attempt. No format changes.

**Tests.** `RepeatedCallsTest.aResolution*` and `anAttemptTooLongToWaitFor*`. All five cases failed before. `aCallCanBeResolvedWhile*` covers the quarantine.
