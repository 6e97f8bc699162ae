# A late second payment misses its fallback if the first one ended the saga

**Found by** an independent tester (a model), on real nodes, while trying the fix of [upgrade-credits-entered-payment](upgrade-credits-entered-payment.md). Release 0.6.0 gives 409 too, so this is a part of [late-payment-skips-its-fallback](late-payment-skips-its-fallback.md) that is open.

**Harm.** A customer who pays again for a completed sale gets no credit. The provider gets 409, and nothing is listed.

**Promise.** `docs/webhooks.md`: "Once a saga has expired, a new event goes to its `orElse`, or gets 409 if anything but an event with an id gave the saga that signal, or if it ended before format 7."

**Trigger.** An event with an id gives a saga the signal that is its last step. The saga expires, and another event gives it that signal.

**Seen.** The second event got 409 and the wallet nothing, in 2 runs of 2. The first was a draft with three nodes, a split and a kill. With another wait after the payment, it got 200 and the wallet 100 (one run). 0.6.0 gave 409 (one run).

**Cause** (read). `Interventions.signal` hands the signal to the saga, and only then calls `UnusedSignals.acknowledge`, which sets `ofEvent`. A saga that ends at once has by then run `LateEvents.ended`, which stored that name as one that came from no event.

**Siblings** (read). The same holds whenever the signal's turn ends the saga, as when the plan skips its later steps or throws.

**Test.** `checks/finds/last-wait-loses-late-fallback`.

**Fix.** The proof that an event was used is stored after the event is acknowledged, also if its saga has ended by then. The test is `WebhookRepeatsTest.soDoesASecondPaymentForASagaThatTheFirstEnded`.
