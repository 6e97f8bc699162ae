# An undo's deletion erased what an earlier undo gave back

**Found by** independent testers, in two designs that no release had. A saga has two steps on one object, and the later one's undo deletes it.

**Cause.** Both designs carried a deletion out on a state that its handler had not chosen to delete, or ahead of undos that needed the object.

| design | how it broke |
| --- | --- |
| [Rehearse the other undos](undone-subscription-goes-on-billing.md), and have the last delete | An unconditional deletion erased what they gave back. If one threw, it was dropped in silence. |
| Have the last delete, if only undone steps ever wrote the object | An undo need not invert its step, and may leave a refund: `deletion-erases-undos-refund`. The count also lost track: `second-sign-up-leaves-minus-one`. |
| Delete at once, if the undo returns its state | It missed changes in place and in collections, and erased a deposit: `changed-state-counts-as-unchanged`. |

**Fix.** Only an object's last undo deletes it, and only by asking, as in 0.4.0. A step keeps its place in the object's journal, so a deleting undo can wait for other sagas' later steps, which normally makes it the last.
Every such wait points forward in time, so there is no cycle. If earlier steps remain, the object is kept and listed.

At first it waited even for later undos that would delete too, and 200 took turns at one retry each: `deleting-undos-take-turns-slowly`.

**Rejected.** Stalling the saga. Two undos that both delete work on 0.4.0, and would never end.

**Not covered.** A kept object's schedules go on until an operator acts. A purse that was empty only in passing is listed too. Steps from format 4 have no place, so nothing waits for them once their saga waits.

**Cost.** A few bytes for each undoable step, and one read for each undo and deletion. Speed was not measured.

**Test.** `DeletionTest.anObjectThatEarlierStepsHold*`, `evenANewObjectKeeps*` and `undosThatWouldAllDeleteDoNotTakeTurns`. The first replaces a test that asserted the erasure.
