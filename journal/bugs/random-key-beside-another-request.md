# A random key was still sent twice if another request was made beside it

**Found by** an independent tester. A refund under a random key and a notice under a fixed one were joined by `thenCombine`, and the notice got a 503.

**Cause.** [The check over two attempts](random-key-sent-twice.md) ended once the latest saved request had been asked for. The new key waited until the notice had been, and then passed.

**Fix.** What counts is whether the latest had been asked for when the action asked for the new key, if any request is left out.

**Rejected.** Checking every new key whose address a left-out request has. A resumed batch would then send one item an attempt.

**Cost.** One more attempt for chains that overtake each other and also leave a request out. A random key still passes if a retry asks for it only after the latest saved request, which takes chains that change their order.

**Test.** `RepeatedCallsTest.aRandomKeyIsNotSentAgainBesideAnotherRequest`.

That cost was [an attempt for each such key](parallel-retry-spends-its-attempts.md), so an attempt now confirms one key for all.
