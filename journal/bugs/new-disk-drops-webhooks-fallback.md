# A node that had just started dropped a webhook's fallback

**Found by** an independent tester, on real nodes. Of 200 payments that were posted to a node with an empty disk, 8 got 200 for a sale that was then undone. Nothing was credited or listed.

**Cause.** Until a node hears from the directory, it takes the format for 4, whose signals carry no fallback and leave no verdict. A shard of format 5 refused such calls, but took such signals.

**Fix.** It gives those signals 429 too, so the provider sends the event again.

**Test.** `WebhookRepeatsTest.aNodeThatHasNotHeard*`.
