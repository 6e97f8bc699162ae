# In mid-roll, an old node took a new webhook's id for its own

**Found by** an independent tester, who added a second provider whose ids overlap the first's. The old node answered 200 and credited nobody. [The ledger](../event-ledger.md) had made this bug.

**Cause.** A route that the asker's build lacks was taken for a former name, and across builds the id was believed whatever the message.

**Fix.** Under another route's name, only the very same delivery is a repeat. Any other gets 409, and goes through once the provider's retry meets the new build.

**What failed.** My first fix gave that 409 without asking whether anyone had taken the event. A second tester renamed a route and a handler while an event was still undelivered, and it was barred for good (`renamed-route-bars-untaken-event`). The round is now withdrawn first, and the next belongs to the route that begins it.
That in turn missed a taken round behind another former webhook's untaken one (`retired-webhook-hides-taken-event`), so an id that several former webhooks have had gets 409.
All three come from treating a route's absence as a sign of renaming. A webhook that declared its former names would need none of this, if a deploy that drops a route unnamed were refused.

**Cost.** A repeat across a deploy that renames both the route and the handler gets 409. Two providers that give one object the same message under the same id, in mid-roll, still count as one.

**Test.** `WebhookRepeatsTest.aNodeThatLacksANewWebhookSwallowsNoEventWithOneOfItsIds`.
