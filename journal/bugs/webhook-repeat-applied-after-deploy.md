# A payment went to the wallet, and its repeat completed the sale

**Found by** an independent tester, who widened a wait's `matching` between the two.

**Cause.** A signal that was passed over was only journalled, so its repeat was judged afresh. Yet webhooks and all three clients took its 409 as final.

**Fix.** An event that has an id gets [a verdict that is kept](../event-ledger.md). For a client's signal, or a delivery with no call, the saga's shard keeps a hash of the value that it passed over, among the names that are used once.
That hash changes if the signal's type does, so a deploy that changes both the type and the condition can still judge such a signal anew. An event with an id has no such gap.

**Test.** `WebhookRepeatsTest.aPassedOverSignalIsNotJudgedAnewByALaterBuild`.
