# The Java client let calls pass one that was to be repeated

**Found by** us, as what [the fix of the other clients](call-all-passes-failed-call.md) left.

**Cause.** Any failure without effect was passed over, so its repeat took effect after the calls behind it.

**Fix.** A key of the caller's own declares that a call may be repeated. If such a call fails, other than with 400, 409, 410, 413 or 422, `Holdback` gives 429 to the calls to that object that were passed before its future failed.

**What failed.** I first also held calls with their own keys behind any failed call. `everyCallTakesEffectOnceAndInOrderThroughFaults` showed that one caller's throwing handler then fails other callers' calls. A call without a key of its own has no repeat, and is still passed over.

**Cost.** Unrelated callers of that object may get the 429.

**Test.** `CallsTest.noCallPassesOneThatFailedUnderItsOwnKey`.
