# A resent webhook completed a sale whose payment was in a wallet

**Found by** an independent tester. `assume-lost` took sales back to before their time-outs, and the provider resent its events. Seven of 40 payments counted twice.

**Cause.** A repeat made its offers from the first, trusting each to get its earlier verdict. The saga's shard had lost its verdict, and nobody asked the wallet's.

**Fix.** Before the first offer, each later receiver is asked whether it has taken its own. That request is new in format 7.

**What was rejected.** Asking only for repeats fails when the event's home shard has lost its sequence too. Withdrawing the offers needs no new request, but copies that race would withdraw each other's.

**Cost.** One more round trip between shards for each `orElse`, which was not timed. An event waits while its fallback's shard is down.

**A sibling.** A paid saga that was undone sent its fallback as a plain message, outside the ledger. If its shard then lost the payment, it could take that again. The message now carries the fallback's offer, and the receiver's shard records that as taken in the batch that takes the message. A second such message, from a saga that was undone again, is dropped. That is new in format 7, and costs one row for each fallback that is sent.

A second message for the verdict would have left ordinary events' encoding and record alone. But the sender can be lost between two messages, and either order then loses the payment or repeats it. Recording the verdict when the saga takes the signal would drop the resend of a payment that was lost altogether.

**Test.** `WebhookRepeatsTest.aSagaThatHasLostItsVerdictTakesNoEventThatItsFallbackHas` and `norOneThatItHadTakenAndThenSentToItsFallback`. The simulation's `WebhookLoad` makes the request.
