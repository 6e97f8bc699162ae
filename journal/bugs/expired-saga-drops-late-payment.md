# A payment for an expired saga skips its fallback

**Found by** an independent tester, on real nodes.

**Harm.** A customer's payment goes nowhere. The sale was undone, the wallet is never credited, and `skald stalled` lists nothing. Only a line in one node's log shows it.

**Promise.** `docs/webhooks.md`: `first.orElse(second)` "delivers `second` if `first` is refused, or comes too late for its saga", and "If the sale has been undone ... the money goes to the customer's wallet."

**Trigger.** Plain use of the manual's webhook. A sale times out, and its payment's event first arrives more than a `retention` later. By default that is 24 hours, which a bank transfer or a direct debit takes. So does a provider's retry after an outage.

**Seen.** With a retention of 15 s, each of three posts got 409 and the wallet had 0 of 100, in 2 runs of 2. Before the saga expired, the same event credited it once (one run).

**Cause,** read. `Interventions.existing` throws `GONE` for an expired saga. `Dispatcher.signal` and `EventDelivery.visit` take only `CONFLICT` for "turned down", so the next stop is not tried, and `forProvider` then reports 409.

`WebhookRepeatsTest.aRepeatThatComesAfterItsSagaHasExpiredNeverGets410` asserts this for a second event whose saga had taken a first. There a credit could be wrong, since it may be the same payment. The expired saga can't tell the two cases apart, but the event could be listed in both.

**Siblings,** read. A signal with no `orElse` also gets 409 and is not listed, as the manual says.

**Test.** `checks/finds/expired-saga-drops-late-payment`.

**Fixed** with [the same find of another tester](late-payment-skips-its-fallback.md).
