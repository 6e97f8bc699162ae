# A webhook's untaken round hid a delivery under its former name

**Found** by running a lead. An event came to two routes, and only the old one delivered it. After `renamedWebhook`, its repeat at the new one was credited again.
An id that two former routes had had got 409 for good, even if neither had delivered it.

**Cause.** [The ledger](../event-ledger.md) gave a courier only one round, its route's own if there was one.

**Fix.** It gives the rounds of all routes that the build has not ruled out, and the courier withdraws the rest before it makes an offer. Of two rounds, the later always sees the earlier, so only one can be taken.
A round no longer replaces another route's, and its offers' numbers follow those of all the id's rounds, so a round's end names it.

**Cost.** One more request for each offer under another name. An undelivered event now gets 409 while an undeclared route has delivered its id, as the manual says.

**Tests.** `WebhookRepeatsTest`: `anUntakenCopyHidesNoDeliveryUnderAFormerName`, `anEventThatNeitherFormerNameDeliveredIsDeliveredOnce` and `aRepeatIsToldThoughAnUndeclaredWebhookHasDeliveredItsIdToo`.
