# A step that sent a new message undid a saga of 0.4.0

**Found by** an independent tester, on a real node. The plan allowed for the old message's null, but its paid saga stalled until its deadline. No release had this bug.

**Cause.** [An earlier fix](old-step-gains-result.md) took the handler that the plan now names for the one that the saga had used.

**Fix.** That guess is gone. The upgrade's check refuses a handler that gains a result instead.

**Reversed in 0.6.0,** since a plan that did not allow for that null [gave a wrong answer](../one-release-back.md#an-independent-test). The check is now `replaced-step-gets-null`.
