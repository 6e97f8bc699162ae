# The Java client let calls pass one that was to be repeated

**Found by** us, as what [the fix of the other clients](call-all-passes-failed-call.md) left.

**Cause.** Any failure without effect was passed over, so its repeat took effect after the calls behind it.

**Fix.** A key of the caller's own declares that a call may be repeated. If such a call fails, other than with 400, 409, 410, 413 or 422, `Holdback` gives 429 to the calls to that object that were passed before its future failed.

**What failed.** I first also held calls with their own keys behind any failed call. `everyCallTakesEffectOnceAndInOrderThroughFaults` showed that one caller's throwing handler then fails other callers' calls.

**Cost.** Unrelated callers of that object may get the 429.

**Calls with the client's keys.** That first fix still passed over all of these, even one that ran out of time in an overload and never reached its object. Such a call now holds those behind it too.
So does one that gets 403 or 404, as from a node whose build lacks its handler.

**Still open.** A 500 counts as its verdict, as a refusal does. After a 500 the handler has run in its turn, so the object has seen the calls in send order. To hold there would let one bad event fail every call that is queued for its object, where 0.4.0 promised that they go on.
We tried it again, and it failed two tests that 0.4.0 has: `everyCallTakesEffectOnceAndInOrderThroughFaults` and `callsTurnedAwayOnlyBecauseAnEarlierOneFailedGoAgainAtOnce`. No client can both go on and hold.

**Tests.** `CallsTest`: `noCallPassesOneThatFailedUnderItsOwnKey`, `noCallPassesOneThatNeverReachedItsHandler` and `noCallPassesOneThatRanOutOfTime`.
