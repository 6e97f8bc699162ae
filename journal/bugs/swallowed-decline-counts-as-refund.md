# A refund that was taken and then declined counted as done

**Found by** an independent tester, as a lead, and then shown on a real node. An undo accepted a 202, sent its refund again, and swallowed the final 402. The saga was `compensated` with the card charged. Release 0.4.0 does the same.

**Cause.** [An accepted error](accepted-answer-excuses-failed-resend.md) stopped counting once its request was sent again, but a 2xx counted for good.

**Fix.** No success outlasts a resend. The request must succeed again, or the attempt is repeated.

**Cost.** An action that confirms a 202 and ignores a failure of that takes another attempt. With no reader, one that repeats a `DELETE` until it gets 404 stalls until it is given one.

**Test.** `CallOutcomesTest.anUndoThatSendsItsRequestAgainMustSucceedAgain`.
