# A request to a fetched address was never repeated

**Found by** an independent tester, on real nodes, before the change that caused it was released. An action fetched a fresh upload address and posted there once. After one 503 the
call stalled for good. Release 0.2.0 sends the saved request again.

**Cause.** The fix of [skipped-request-replaces-charge](skipped-request-replaces-charge.md) objected to any other path under the call's own key once the action had fetched something.

**Fix.** The saved request is sent if the method and a body that is not empty are the same, and the paths differ only in segments that have a digit, as ids and versions do.

**Rejected.** Going by the body alone. Actions often post `this`, so a registration and a charge may well have one body, and the saga would complete unpaid again.

**Cost.** If the body is empty or changes too, the call still stalls: that is just how an action looks that refunds `/charges/1` and then `/charges/2` with no keys of their own.
A key of the request's own avoids the stall. An action that breaks the one-key rule with equal bodies, and loses its first answer, is not caught.

**Test.** `RepeatedCallsTest.aRequestToAFetchedAddress*`. Its first case failed before, and the others keep the stall.

**Since replaced** by [a rule that compares no words](requests-matched-by-resemblance.md), which brought the stall back, and then by
[one that knows whether the request would have ended its action](dropped-request-at-same-path.md), which ends it.
