# An undo whose deletion was overruled had no effect

**Found by** an independent tester, on real nodes. A saga emptied a purse of 100, gave a bonus of 5, and was cancelled. The purse ended with 105. Release 0.4.0 did the same, and its manual excused it.

**Cause.** The bonus's undo did `turn.delete(); return purse;`. An earlier step was left to undo, so the turn was committed without its deletion, which was all that it did.

**Fix.** A deletion is never dropped from an undo that returns its state unchanged. If it can [neither wait nor be left to the last undo](deleting-undo-erases-what-is-given-back.md), it is carried out at once.

**Wrong guess.** That other fix at first kept and listed every such object, on the belief that an undo's returned state always reverses its step.

**Rejected.** Running this undo after the earlier ones. That breaks the order that they are promised, and an unconditional deletion then erases what they gave back.

**Cost.** In this one case, the remaining undos meet the initial state. An undo that changes the state, and leaves the rest to `delete()`, is only listed.

**Test.** `DeletionTest.anUndoThatDoesNothingButDelete*`.
