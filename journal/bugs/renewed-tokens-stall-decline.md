# Two declines stalled after their tokens were renewed

**Found by** an independent tester, as a lead, and then shown on a real node. Two requests that were open together each got 401, were sent again, and got a plain decline. Release 0.4.0 undid the saga, and this build listed it.
An action with one such request also stalled if it made a result of the decline.

**Cause.** An [accepted](refusal-ignores-accepted-request.md) 401 counted as an effect, and one for which the reader threw counted as [in doubt](refusal-passes-pending-request.md).

**Fix.** A 401, 403 or 429 says that the service did not let the request in, so it adds no doubt. An accepted one may mean "already done", and still stands until the action sends that request again.

**Test.** `CallOutcomesTest.requestsThatWereTurnedAway*` and `anActionMayMakeAResultOfSuchADecline`.
