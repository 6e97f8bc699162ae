# An event whose fallback could not be sent had no id

**Found by** an independent tester, on a real node. A guest's payment completed a sale. After a deploy, its repeat was also credited to a wallet.

**Cause.** The id was taken from the calls that could be sent, so the ledger never heard of this event.

**Fix.** The id is read from the delivery, before any of it is translated.

**Cost.** Such an event takes the ledger's commit too.

**Test.** `WebhookRepeatsTest.butItStillNamesTheEvent`.
