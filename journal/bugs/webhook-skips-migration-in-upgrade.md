# A webhook's message skipped its migration during an upgrade

**Found by** an independent tester. While a build that changed euros to cents was rolled out, a fifth of the payments were booked a hundred times too high or too low.

**Cause.** The node that took the event sent its message as a client's JSON, which has no version, and the leader read that in its own form. The same JSON had the annotations that shape answers, so a masked field was stored masked.

**Fix.** A webhook's message or signal travels as a stored value, as a handler's does. A later build migrates it, and an earlier one fails it with no verdict, so the provider tries again. A signal names the plan that it was made for.

**Left.** Format 4 can't carry that, so the upgrade from 0.4.0 must not itself migrate such a message.

**Test.** `WebhookRepeatsTest.aMessageIsMigratedIfItsLeaderHasALaterBuild`.
