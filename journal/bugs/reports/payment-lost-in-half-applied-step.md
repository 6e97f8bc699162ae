**Harm** Lost money. The provider gets 200 for a payment of 100, the sale ends `compensated`, 50 comes back, and nothing is listed. 0.4.0 does the same.

**Promise** B2 and B3. webhooks.md: the first step after the wait takes the payment over if it "was applied", and otherwise the fallback is sent or the signal is listed. This step was refused.

**Trigger** Plain use, with no fault. That step is an `each`, whose every piece refunds its own share when undone. One piece is applied and another refuses.

**Seen** By an independent tester: 10 of 10 sales, in two runs. In the control every piece refuses, and the fallback returns all 100.

**Cause** `UnusedSignals.useOf` gives `SETTLED` as soon as any one branch of the first step is applied. A step of which only some branches were applied is at best `UNCLEAR`.

**Sibling** Run once. A webhook's signal with no `orElse` is taken during its wait, and the first step refuses. Nothing is listed, since `acknowledge` returns at once, though the same signal is listed if it comes early and goes unused.
