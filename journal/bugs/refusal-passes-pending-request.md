# A call was refused beside a charge that was still processing

**Found by** an independent tester, on real nodes. A step charged two cards at once. One was declined, and the other answered 200, "processing", at which its reader threw `RetryLater`. The saga was `compensated`, and that card was charged.

**Cause.** Whether an attempt had left anything in doubt was judged by statuses alone, and a 200 seemed to tell the outcome.

**Fix.** A request is in doubt if its reader throws `RetryLater`, unless it got 429, or anything but a refusal at a status under 400. The last request is exempt if nothing else was open, since a refusal that follows it counts as its reader's,
but not after `RetryLater` at a status under 400: `refusal-passes-sole-pending-request` and `resent-request-sheds-doubt`.

**What failed.** Doubting only statuses under 400 missed a 409, "in progress". Doubting every exception stalled each decline of an action that turns its reader's own exception into a refusal: `mapped-decline-stalls-saga`.

**Rejected.** Doubting a 429 too. A decline beside one would stall, though neither has any effect.

**Test.** `CallOutcomesTest.norWhileAnotherIsStillBeingProcessed`. `anActionMayMakeARefusal*` guards the other side.
