# Retiring the plan of a saga that was being undone shut its type's indexes

**Found by** an independent tester. The deploy was accepted, and the indexes by status and by customer then gave 409, the second for a whole retention.

**Cause.** A saga can be undone without its plan, so the deploy's check let the plan go. But filing a saga always asked for its plan.

**Fix.** Only an index that reads the input needs the plan. Others file the saga without it. If the new build has such an index, the check counts the plan as needed and refuses the deploy.

**Rejected.** Letting another plan of the same input class read it, as for ended sagas. A running saga does not store that class, and adding it would cost every start.

**Tests.** `SagaRowsTest.aSagaThatIsBeingUndoneStaysInItsIndexWithoutItsPlan` and `butItsPlanMustStayIfAnIndexReadsItsInput`.
