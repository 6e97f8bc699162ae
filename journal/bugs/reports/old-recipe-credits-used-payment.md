**Harm:** money is made. One payment completes its sale, and is also credited to the wallet. Nothing is listed. Release 0.4.0 credits nothing, so this is a regression for each program that copied its recipe.

**Promise:** 0.4.0's webhooks.md: "Once the saga has used the signal, the fallback never runs." Today's says that "Stripe can report one payment in two events", and to "keep the old way" of making ids until after a deploy. The changelog does not say to change the ids before upgrading.

**Trigger:** plain use, with no fault. The webhook is 0.4.0's recipe: its signal is `Paid(intent.id())`, and its fallback has `event.id()`. Stripe reports one payment in two events.

**Seen** by an independent tester: the sale is completed and the wallet has 100, in 2 runs of 2. With one event sent twice, it has 0.

**Cause** (read): the fix for `equal-signal-hides-second-payment`. `Interventions.signal` turns down any other event "whatever its value", though here the equal value names the payment, and was all that told the two events to be one. On 0.4.0 such a pair did harm only if the sale had been undone. Skald can't tell this case from that one, so it could list an equal signal of another event, and not send its fallback.
