# The PostgreSQL recipe took another sale's row for its own

**Found by** an independent tester. A buyer was declined and tried again. The second sale completed, and the order's only row stayed cancelled. In the other order, a declined sale cancelled a paid one's row.

**Cause.** `on conflict do nothing` passed over a conflict on the order's id as well as on the call's key, and the undo cancelled by id.

**Fix.** Only the call's key makes a repeat. An id is unique among the orders that stand, so a buyer can try again, and a second sale of a standing order is refused. The undo cancels its run's row, and fails visibly if there is none.

The refusal is a plain one. Two attempts at one call can collide on the id, and the later is then in doubt, so its refusal is not believed.

**What was rejected.** Returning the key as the result, as the Spring example does, would stall the undos of running sagas that stored no result.

**Test.** `RealLibrariesTest.anOrderBelongsToTheOneSaleThatPaidForIt`.
