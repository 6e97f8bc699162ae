**Harm** Lost money. The provider gets 200 for a payment, the sale ends `compensated`, and nothing gives the money back or lists it.

**Promise** W1, B2 and B3. webhooks.md admits that the fallback never runs once the signal is used, and gives the remedy: "put a step whose undo refunds the payment right after the wait". The new part is that this remedy does not work.

**Trigger** Plain use, with no fault. The customer cancels just after the payment's webhook has arrived, before that step is applied.

**Seen** By an independent tester: 11, 8 and 4 of 300 sales in three runs. The control has none.

**Cause** Taking the signal and applying the next step are two commits, and the wait itself has no undo. If the saga decides to undo in between, the undo overtakes the step, which then has no effect, so its `undo` never runs. A repeat of the event gets 200 (`Interventions.java:266`), so the `orElse` does not run either.

**Siblings** Read, not run. The gap is as long as the step is held up, as by a failover or a backlog. A deadline, a paused handler or a quarantined object closes it with no cancel. An outside step that was never sent is dropped in the same way. Keeping the fallback with the signal, and sending it when the saga is undone, would need no such step; but a plan that has one would then refund twice.
