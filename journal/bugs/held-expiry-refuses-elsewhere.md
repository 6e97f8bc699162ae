# A held expiry has another object refuse a completed purchase

**Found by** an independent tester. It is a regression from the fix for [schedule-undoes-held-saga](schedule-undoes-held-saga.md), and brings back part of [held-schedule-refuses-repeats](held-schedule-refuses-repeats.md).

**Harm.** A purchase that its client saw completed is undone for good when the client repeats it, as the checklist says to. `--same-course` does not help.

**Promise.** `docs/restore.md` has clients repeat their requests at step 3, and says of `--same-course` that sagas in doubt complete. It does say that the schedule waits, but not that this undoes other sagas.

**Trigger.** A step sets an expiry on a basket, and the expiry sends an event that gives the item back to the stock. One basket is abandoned at the backup. It expires, and a second buyer buys the item. The cluster is restored, and that buyer repeats the purchase.

**Seen.** The repeat ended `compensated` with "out of stock", in 2 runs of 2, while the basket's expiry was listed as held. It completed at 929b5a6eb, and with a backup from after the expiry, in one run each.

**Cause,** read. `HeldSchedules.mayExplainRefusal` looks for a held schedule only on the object that refuses. What the schedule would have done elsewhere is held too, and there a refusal is final.

**Siblings,** read.

- The schedule cancels its saga, whose undo frees an earlier step's object.
- The second buyer's step answers with a result, such as a place on a waiting list, and does not refuse.
- A command that the held schedule's own object refuses is not tried again.

**Test.** `checks/finds/held-expiry-refuses-elsewhere`.

**Open.** We kept the fix that caused it, because [the old bug was worse](schedule-undoes-held-saga.md#why-it-stays).
