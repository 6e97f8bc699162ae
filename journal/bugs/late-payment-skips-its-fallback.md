# A payment that came after its saga had expired went nowhere

**Found by** an independent tester, with the manual's webhook and a payment as late as a bank transfer. Each copy got 409, and the customer had neither goods nor money.

**Cause.** An expired saga answered 410, which no fallback follows. That rule was older than the ledger, when a 410 could hide an earlier delivery.

**Fix.** The ledger answers the repeats of every event that a saga took. So an offer with no verdict is turned down, and goes to its fallback.

**My first design was wrong.** A saga can take a signal outside the ledger, as when an operator enters a payment whose webhook is failing. The provider's later retry would then have paid the wallet too. Such a signal now leaves a row with no readable content, and the event gets 409 with that reason. Signals from before this release left no row, [which paid twice](upgrade-credits-entered-payment.md), so the rule changed again.

**Cost.** One row for each signal with no event's id, only in an application that has a webhook.

**Tests.** `WebhookRepeatsTest.aPaymentThatComesAfterItsSagaHasExpiredGoesToItsFallbackOnce` and `butNotIfTheSagaMayHaveHadItOutsideTheLedger`.
