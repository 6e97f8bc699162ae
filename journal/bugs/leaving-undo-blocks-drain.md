# An undo and an upgrade waited for each other

**Found** as a lead from earlier testing. A build dropped both a step and an event that its undo sends. Under load it was refused.

**Cause.** The upgrade's check waits for such a step's undos, and also stops every turn that sends a leaving event.

**Fix.** An undo that is itself leaving may use any part. The check then waits for the work that it has made.

**Cost.** None.

**Test.** `UpgradeCheckTest.soIsOneWhoseUndoSendsAnEventThatLeavesWithIt`.
