# Stripe's webhook recipe credited money that had not come

**Found by** reading. A payment of 1,500 yen would be credited as 1,500 pence, and one of which 400 was captured would complete a sale of 1,500.

**Cause.** The recipe read only `amount`, which is what the intent asked for.

**Fix.** Another currency fails the event. A part payment skips the sale, and the wallet gets `amount_received`.
Both fields are optional, since the testers' checks run the recipe on events that have neither.

**Cost.** None.

**Test.** `webhooks.java.txt`, in `ManualTest`.
