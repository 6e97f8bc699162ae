# A resent webhook completed a sale whose payment was in a wallet

**Found by** an independent tester. `assume-lost` took sales back to before their time-outs, and the provider resent its events. Seven of 40 payments counted twice.

**Cause.** A repeat made its offers from the first, trusting each to get its earlier verdict. The saga's shard had lost its verdict, and nobody asked the wallet's.

**Fix.** Before the first offer, each later receiver is asked whether it has taken its own. That request is new in format 7.

**What was rejected.** Asking only for repeats fails when the event's home shard has lost its sequence too. Withdrawing the offers needs no new request, but copies that race would withdraw each other's.

**Cost.** One more round trip between shards for each `orElse`, which was not timed. An event waits while its fallback's shard is down.

**Still open.** A paid saga that was undone sends its fallback as a message, outside the ledger. If its shard then loses the payment, it can take that again.

**Test.** `WebhookRepeatsTest.aSagaThatHasLostItsVerdictTakesNoEventThatItsFallbackHas`. The simulation's `WebhookLoad` makes the request.
