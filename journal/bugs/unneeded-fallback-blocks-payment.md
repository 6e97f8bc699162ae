# A guest's payment failed on a fallback that it did not need

**Found by** an independent tester. The payment named no customer, the event got 500, and its sale timed out.

**Cause.** `Delivery.call` threw on a null key as it was built, and the node checked every fallback before it tried the first delivery.

**Fix.** A delivery is checked only as far as the first part that can't be sent, and that part fails the event only if it is reached. A lazy `orElse` would have done too, but deliveries would no longer be values, and programs would have had to change.

**Test.** `WebhookRepeatsTest.aFallbackThatCannotBeSentMattersOnlyIfItIsNeeded`.
