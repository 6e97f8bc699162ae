**Harm** Money is made. One payment is refunded twice, by a step's undo and by the webhook's `orElse`, and nothing is listed. A regression: 0.4.0 refunds once.

**Promise** B3 and W3. 0.4.0's webhooks.md says "Once the saga has used the signal, the fallback never runs", and "put a step whose undo refunds the payment right after the wait". It now says of that step, once applied: "Its undo runs, and the fallback never does."

**Trigger** Plain use, with no fault. The wait is the last step of a child, and the refunding step is its parent's next. The tree is undone after that step was applied.

**Seen** By an independent tester: 10 of 10 wallets have 200 for a payment of 100. The control and 0.4.0 have 100.

**Cause** `UnusedSignals.firstWorkAfter` looks only at the saga's own later branches. The child has none, so its signal stays `Use.NONE` although it has given its result to its parent, and `ended` sends the kept fallback.

**Siblings** Both were run, and both refund once on 0.4.0 and twice now, with no child: the refunding step is `alongside()` the wait, or comes before it, and the first step after the wait refuses. A step that creates a payment, and whose undo cancels or refunds it, has that shape. Such plans were written under "the fallback never runs", and an upgrade alone changes what they do.
