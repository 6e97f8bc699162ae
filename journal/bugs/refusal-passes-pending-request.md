# A call was refused beside a charge that was still processing

**Found by** an independent tester, on real nodes. A step charged two cards at once. One was declined, and the other answered 200, "processing", at which its reader threw `RetryLater`. The saga was `compensated`, and that card was charged.

**Cause.** Whether an attempt had left anything in doubt was judged by statuses alone, and a 200 seemed to tell the outcome.

**Fix.** A request is in doubt if its reader neither returns nor refuses, unless it got 429. We first doubted only statuses under 400, and the tester tried a 409, "in progress".

**Rejected.** Doubting a 429 too. A decline beside one would stall, though neither has any effect.

**Test.** `CallOutcomesTest.norWhileAnotherIsStillBeingProcessed`.
