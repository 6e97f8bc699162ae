# A saved request was sent in place of a charge

**Found by** an independent tester, on real nodes. A step registered a new customer and charged, with no key on either. The second attempt skipped the registration, whose saved request then
went in place of the charge, and the saga completed unpaid.

**Cause.** The call's own key names no request in particular, and that an attempt had asked for two under it was forgotten with the attempt.

**Fix.** The breach is saved as a flag of the saved request (format 3), after which only an identical request matches it. That was not enough: if the
registration's answer is lost, the first attempt never gets as far as the breach. So a request under the call's own key stands for one with another method or
path only if the action asks for it before it could have learnt anything.

**Cost.** A deploy that changes the path of a request made after a `fetch` stalls calls in flight, unless the request has its own key ([since narrowed](fetched-path-stalls-retry.md)).

**Test.** `RepeatedCallsTest.aRequestThatIsSkipped*`, whose three cases failed before. `aRequestWithItsOwnKeyMayBeSkipped` keeps the correct program working.
