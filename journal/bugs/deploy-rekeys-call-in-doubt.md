# A deploy that changed a request's key charged cards twice

**Found by** an independent tester, on real nodes. A build added a receipt to an action and, as the manual said, gave each request its own key. About 15 of 145 purchases in a
rolling restart were charged under both `K` and `K-charge`.

**Cause.** `Requests.match` took any key that contained the call's key for a new request, and guarded only an attempt's first request.

**Fix.** A request with a new key is not sent while a saved request that it may be has not been asked for again: one with the same method and path, one
under the call's own key, or any at all for an `HttpAction`. A saved request that was sent in place of one with another path does not count as asked for. The
objection fails the attempt even if the action catches it. This also stops a later request whose key is random or holds `attempt.number()`.

**Rejected.** Sending the saved request in its place, which confuses two posts to one URL. Refusing a result while a saved request is unaccounted for, which
strands an action that rightly skips a registration.

**Cost.** Calls in flight across such a deploy wait for an operator or the earlier build. So does an action that posts to one URL under several keys, and skips one
of those on a later attempt: that looks just like a renamed key ([since narrowed](resumed-batch-of-requests-stalls.md)). A deploy that changes both a request's own key and its path still can't be recognised.

**Test.** `RepeatedCallsTest.aDeployThat*`, `aLaterRequestWhoseKey*` and `anHttpActionIsNotGiven*`, which failed before. `LedgerTest` audits random deploys.

**Since replaced** by [a rule that compares no words](requests-matched-by-resemblance.md).
