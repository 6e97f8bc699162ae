# An event was taken for a repeat of a former webhook's

**Found** as what [an earlier fix](added-webhook-swallows-event.md) had left. Two providers give one object the same message under the same id. If the build lacked the first's webhook, the second got 200 and had no effect.
With another message it got 409 for good.

**Cause.** An equal delivery was taken to show that the route had been renamed. For the keys of format 4, even the delivery was not compared.

**Fix.** Only `renamedWebhook` makes another route's event a repeat, and only `retiredWebhook` makes its id free. With neither, an id that has been taken gets a 409 that names both.

**Rejected.** Taking an undeclared route for retired, so that a forgotten line pays twice. Refusing the deploy, which would stop programs whose providers never repeat an old event.

**Cost.** After a rename that is not declared, repeats get 409 in place of 200. The ledger is unchanged.

**Test.** `WebhookRepeatsTest.aRetiredWebhookSwallowsNoEvent*`. Two older tests there now expect 409 until they declare their rename.
