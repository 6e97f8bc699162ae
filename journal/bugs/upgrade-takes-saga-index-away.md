# An upgrade took an index of sagas away

**Found** by an independent tester, on a real node that was upgraded from 0.4.0. An unchanged index gave 409 until a saga that it rightly left out had expired. No release had this bug.

**Cause.** [An earlier fix](retired-plan-empties-saga-index.md) took none of 0.4.0's indexes for whole, in order to add the sagas that it had passed over. So an ended saga with no term and no input looked as if it had never been tried.
The same happened after a node was assumed lost.

**Fix.** An index that was whole under 0.4.0, or in an earlier history, is inherited until it has been checked. A saga with no term in it is tried again if its input can be had, and otherwise stays out.
The list is in the filling's row, among the ids that 0.4.0 drops, so it outlasts a failover and needs no new format.

**Cost.** A saga that 0.4.0 left out of a new index because its input had gone stays out, as that release's manual said. Nothing tells it from one that did not match.

**Still open.** An index has another id than in 0.4.0 if its saga's input has a migration, or if a condition names a constant whose stored name is not its name in Java. It counts as new, and gives 409 until the sagas whose input had gone at the upgrade have expired (`upgrade-takes-migrated-index-away`).
Their entries can't be carried over, since a term hashes the id together with values that are stored nowhere else. Keeping 0.4.0's id would bring back [the bug that changed it](retired-plan-empties-saga-index.md), as a 409 whenever a plan is retired or an input migrated.

**Test.** `FillStateTest`, and `IndexFaultsTest.itThenAnswersThoughASagaThatItLeftOutHasLostItsInput` and `itThenLeavesEndedSagasAsTheyWereIfTheirInputsCannotBeRead`.
