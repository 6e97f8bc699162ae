# A plain refusal of a resend settled a charge that was in progress

**Found by** an independent tester, as a lead, and then shown on a real node. A reader accepted a 409, the action sent the charge again, and a gateway answered 403. The saga was `compensated` with the charge standing. Release 0.4.0 does the same.

**Cause.** A refusal that follows the last request counts as its reader's. That exemption covered every answer under the request's key, and not just the last.
Likewise, after an accepted 202 and a plain refusal, an action could charge a spare card, hand over or return "declined".

**Fix.** A 2xx, 3xx or 409 that no reader refused, or an answer for which a reader threw `RetryLater`, may mean that the service is at work. If the resend then fails with another status, the request is in doubt until its key is refused for good.
The same answers have that effect when they come in two attempts.

**Rejected.** Doubting every answer but a 401. That would stall the declines of an action that sends again after a 412, or after any error. For the same reason, a repeat of the same status adds no doubt. We [later had to doubt most of them](refused-resend-passes-busy-answer.md).

**Cost.** A plain decline that follows a 409 in one attempt now waits for an operator, even where that 409 meant only a lock.

**Test.** `CallOutcomesTest.aPlainRefusalOfAResend*` and `nothingTakesThePlaceOfARequestThatWasTaken*`.
