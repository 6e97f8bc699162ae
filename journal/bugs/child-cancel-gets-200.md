# A cancel of an undone child got 200

**Found** by an independent tester. The manual says 409.

**Cause.** Only a child that had not turned back was refused, and an ended saga's row has no link to its parent.

**Fix.** Any saga with a parent is refused, and so is an ended one whose id is of the kind kept for children.

**Test.** `PlanTimeTest.theRootsDeadlineUndoesASlowChildWhichStillCantBeCancelled`.
