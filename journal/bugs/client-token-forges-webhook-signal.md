# The client token could make up a payment

**Found by** an independent tester, who posted the webhook's signal with the default token. The sale completed.

**Cause.** That token had every signal, and a webhook could call only handlers that were open to clients too.

**Fix.** A webhook may call a handler that is not `@Exposed`. Its function is a lambda, so Skald can't know which signals it gives, and learning that from traffic would leave them open until the first payment.
So once an application has a webhook, all its signals are closed to scopes with a `*`, unless their waits are `exposed()`. The other way was to have each webhook declare its signals. That breaks every such program at start-up,
where this breaks only those whose clients also send signals, with a 403 that says what to do.

**The rest of that caveat.** Scopes still limit types and not keys, and `start:` or `signal:` still shows the saga's status and result. Those are what the scopes are said to grant: a starter needs the status in order to wait.

**Test.** `WebhookRepeatsTest.clientsCannotSendWhatOnlyAWebhookShould`.

**A check that changed.** `internal-version-shuts-out-signals` has the client token send a signal that a webhook also gives, which is this very bug. Its wait is now `exposed()`, and its verdict is unchanged.
