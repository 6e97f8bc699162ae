# An undo's deletion erased what an earlier undo gave back

**Found by** an independent tester, who read [the fix for a dropped deletion](undone-subscription-goes-on-billing.md). No release had it. A saga took from a purse, and then ran a step there whose undo always deletes.
It was `compensated`, and the purse's coins were gone. If the earlier undo threw when rehearsed, the deletion was dropped in silence instead.

**Cause.** The rehearsal ran undos out of order to learn what the program meant. It could tell a conditional deletion from an unconditional one, but not whether either was safe.

**Fix.** No handler runs but in earnest, and the rule rests on two recorded facts. An object counts the steps that it is made of, until anything else writes it. If all of them are being undone, deleting it loses nothing.
A step keeps its place in the object's journal, so an undo can wait for the steps after its own. Every such wait points forward in time, so there is no cycle, and no search for one. In what remains, the object is kept and listed, [unless deleting is all that the undo does](overruled-deletion-skips-undo.md).

**Rejected.** Always deleting at once, so that earlier undos meet the initial state: they leave minus one seat, or throw at a missing entry. Applying the step again on a copy and undoing it: an `Open` that refuses an open object defeats that.
Stalling the saga: it would hold all else that it took, where 0.4.0 ended it.

**Not covered.** "Add a seat, then open" and "take ten coins, then open" look alike on an object that was there before. Both are listed, and so is a purse that was empty only in passing. A kept object's schedules go on.
Steps from format 4 have neither fact, so their objects are listed too.

**Cost.** A few bytes for each undoable step and in the row of an object that steps made, and one read at each deletion. Speed was not measured.

**Test.** `DeletionTest.andThoughTheirUndosCanOnlyRunAfterIt`, `butAnObjectThatIsOlder*` and `anObjectThatACompletedSaga*`. Three older tests there had asserted that a purse filled beforehand is erased, which is this bug. They now use a new one.
