# A fallback to the same handler and object got 409 for ever

**Found by** an independent tester.

**Cause.** Only the handler's name told a fallback's key from that of the refused call.

**Fix.** Each delivery is [an offer with a number of its own](../event-ledger.md).

**Test.** `WebhookRepeatsTest.aRefusalIsFinalAndItsFallbackMayGoToTheSameHandler`.
