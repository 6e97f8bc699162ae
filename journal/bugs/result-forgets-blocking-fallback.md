# A retry's charge stood beside the blocking work that had replaced it

**Found by** an independent tester, on real nodes. A charge got a plain refusal, so the action debited an account in blocking code, which committed and then threw. The next attempt's charge succeeded, and the order was paid twice.

**Cause.** A request can't follow one that has failed, but blocking work can, and a later attempt's result did not answer for it.

**Fix.** The call notes that blocking work began after a failure. A later attempt that has an effect without falling back gives no result, and the call is listed.

**Rejected.** Refusing every result that [skips blocking work](refusal-forgets-blocking-work.md). An action that fetches a token once, and caches it, would stall after any retry. Barring blocking work after a refusal would stall one that records a decline in a database.

**Not covered.** The second charge is made before anything shows that it will succeed. So it is listed, and not prevented.

**Cost.** Blocking work that is refused, and repeated as a second piece, looks like a fallback. The changelog says to repeat it inside one piece, which `blocking-retry-bars-result` checks.

**Test.** `CallOutcomesTest.aResultMaySkipBlockingWork*`.
