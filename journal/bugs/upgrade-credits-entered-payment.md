# After the upgrade, a payment that completed a sale is credited to the wallet too

**Found by** an independent tester, on a real node. It is a regression: 0.6.0 answers 409.

**Harm.** One payment counts twice. The customer has the goods and the money, and nothing is listed.

**Promise.** `docs/webhooks.md`: "Once a saga has expired, a new event goes to its `orElse`, or gets 409 if anything but an event with an id gave the saga that signal."

**Trigger.** Under 0.6.0, an operator enters a payment whose webhook is failing, and the sale completes. The cluster is upgraded. The provider's retry or resend first gets through once the sale has expired, which is after 24 hours by default.

**Seen.** With a retention of 15 s, the event got 200 and the wallet 100, in 2 runs of 2. It got 409 and the wallet nothing when the cluster began on this build, and when it stayed on 0.6.0 (one run each). Payments that 0.6.0 took from the webhook were not credited again.

**Cause,** read. `LateEvents.answer` takes a missing row for proof that the saga had no signal outside the ledger, but 0.6.0 wrote no such rows. [The fix that added them](late-payment-skips-its-fallback.md) notes this, and has no rule for those sagas. The one here still had its signal when the upgrade ran.

**Siblings,** read. The same holds for a signal that 0.6.0 took from a handler, a client or an event with no id, for one that a leader of 0.6.0 takes during the roll, and for one that this build takes before the application has its first webhook.

**Fix.** The fallback now needs proof, where it needed the lack of a row. As a saga that awaits signals ends, the row of its id gets the names of those that came from no event.
A saga that ended before format 7 has no such proof, and its late events get 409, as they did on 0.6.0. This also covers signals from before the application's first webhook, and needs no further row for a client's or a handler's signal.

**Cost.** One more hash and one small write as such a saga ends. An event with no id that 0.6.0 took still counts as one of the ledger's.

**Tests.** `WebhookRepeatsTest.norIfAClientGaveItThatSignalUnderTheLastRelease`, and the check.
