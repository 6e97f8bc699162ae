# A rehearsed undo threw, and stalled its saga for good

**Found by** an independent tester, on a real node, before any release had it. A saga held a booking and confirmed it. Cancelled, it stayed `compensating`.

**Cause.** The [second fix for a dropped deletion](undone-subscription-goes-on-billing.md) rehearses an object's other undos before the one that deletes. That is not the order that they are promised.
The hold's undo threw at a confirmed booking, and that failed the real undo at every try.

**Fix.** A rehearsal decides only whether the object is condemned. If a handler throws in it, the real undo still runs, and the remaining undos say whether the object goes, as in 0.4.0.
Only code that can't be run just now, as during a deploy, makes the undo wait.

**Rejected.** We meant to remove the rehearsal, and found no rule that is right without it. Always condemning erases the coins that a saga took from a purse before it added some, if an undo deletes an empty purse.
Never condemning lets the subscription go on billing. Running the deleting undo again at the end undoes its step twice, and deletes a purse that holds just that amount.
Condemning when a rehearsal throws could erase what the other undos put back.

A [later fix](deleting-undo-erases-what-is-given-back.md) did remove it.

**Cost.** Where a rehearsal throws and no later undo deletes, the object stays. The exception is logged and counted as a handler's failure.

**Test.** `DeletionTest.anUndoThatCanOnlyRunInItsTurn*`.
