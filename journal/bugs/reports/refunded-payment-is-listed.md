# A payment that was used and refunded is listed as perhaps unused

Found by an independent tester.

**Harm.** Small. Each such sale leaves an entry in `skald stalled` that asks an operator to settle a payment which the undo has already given back.

**Promise.** `webhooks.md`: "Once all the work right after the wait is applied, the saga has used the signal", and then the payment "is left to the undos".

**Trigger.** Plain use. The step right after the wait is applied by its fallback, and the saga is undone before any later stage begins. By reading, a later round does the same.

**Cause.** Each try is a branch of its own, and a refused one stays as `CLOSED`. `UnusedSignals.isUsed` wants every branch of that stage to be `APPLIED`.
