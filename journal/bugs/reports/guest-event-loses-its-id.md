# A guest's webhook event has no id, so two receivers can take it

Found by an independent tester.

**Harm.** Money is made. One payment completes a sale, and its repeat is also credited to a wallet. Nothing is listed.

**Promise.** `webhooks.md`: "At most one receiver ever takes an event, however late its repeats come and whatever you deploy in between", and "The `eventId` of a delivery's first call names the event
for all its signals and fallbacks". Only a delivery with no call is excepted, and this one has a call.

**Trigger.** The fallback can't be sent, as for the manual's "guest who has no wallet". A deploy then gives guests a wallet and changes the signal's value, and the provider repeats the event.

**Cause.** `Translator.eventOf` turns that call into `Unsendable`, which drops its `eventId`. `WebhookEvent.calls()` is then empty, so `Courier.start` gives the signal with no round, and the ledger never hears of the event.

**Also seen.** In the control the repeat has no effect, but gets 409, where the manual gives that only if "this build" delivered the id otherwise. By reading, `catalog.digest()` does not change with the webhook's function.
