# A refusal left the last request's charge standing

**Found by** an independent tester, on a real node. An action charged two cards at once, with no readers. The first was declined, and the saga ended `compensated` with the second charged.

**Cause.** Some services decline with a 200. So the [check of a refusal](refused-successor-leaves-card-charged.md) left out the last request if it had no reader, even when the refusal could have come from another answer.

**Fix.** That request is left out only if the action had heard of everything else before it asked for it: requests, look-ups and blocking work alike. A refusal that is taken to be that request's no longer
settles another key in doubt as well.

**Rejected.** Dropping the exception. Every plain decline at such a service would then need an operator.

**Cost.** An action that finds a decline in a 200, with something else open beside it, is listed until it passes a reader.

**Test.** `CallOutcomesTest.butNotIfTheRefusalMayHaveCome*` and `aDeclineThatIsFoundInA200*`.
