# Requests that were held up on their way passed the declared rate

**Found** in our own runs for [pacing](../pacing-by-modes.md), and answered then with a caveat.

**Cause.** An unanswered call was taken to have arrived after 150 ms. During a longer hold-up more were allowed, and they all arrived together.

**Fix.** Only an answer proves arrival, but that rule gives a service that takes 2 s a third of its rate. `Arrivals` applies it wherever it is cheap: to every action that has had an answer
within 300 ms in the last 30 s, or has had none yet. So that a few calls that hang do not use up the rate, one also counts as arrived once a call that left a second later is answered.

**Still open.** For an action that is always slow, a hold-up can't be told from the service's own time until too late, and the 150 ms remain. The manual says so.

**Cost.** By calculation, an action that takes 300 ms gets about 75% of the rate, not 85%. When a quick service stops answering, no more than one second's calls go until they time out.

**Test.** `DeclaredLimitsTest.requestsThatAreHeldUpOnTheirWayDoNotBunch`.

`requestsToASlowServiceThatAreHeldUpDoNotBunch` shows what is still open, and is expected to fail: 101 requests arrive within 552 ms, at a rate of 100 a second.

**Later.** This rule caused two regressions, and was narrowed: see [quick answers](quick-refusal-cuts-declared-rate.md) and [hanging refunds](hanging-refunds-take-declared-rate.md).

**Later.** The limit is now [on departures](../leasing-permits.md), so `Arrivals` and these tests are gone, and an even way to the service is an assumption.

**Later.** That [was undone](held-up-requests-pass-rate.md).
