# A charge that followed a failure was left out while in doubt, and made again

**Found by** an independent tester. An action redeemed a coupon and charged the reduced price, or the full one under another key if the coupon failed. One outage gave 503 to the coupon and to the full charge,
which was applied. The retry redeemed the coupon and charged again.

**Cause.** Our own [fix for alerts](alert-and-receipt-at-one-path-stall.md) took whatever followed a failure to be needless once that failure was gone.

**Fix.** That rule is gone, with its stored flag. A request in doubt that is left out stalls a new key to the same address, whatever came before it.

**Rejected.** Keeping it for attempts that would have failed whatever the answer. The answer never came, so nothing shows what the action would have done with it.

**Cost.** An alert in doubt again stalls a receipt to the same path, which 0.2.0 sent. If the full charge is answered and something later fails, the retry still charges the reduced price too, as every release has: that is the record of a batch's next item.

**Test.** `RepeatedCallsTest.aChargeInDoubtThatFollowedAFailureIsNotMadeAgainUnderAnotherKey`.
