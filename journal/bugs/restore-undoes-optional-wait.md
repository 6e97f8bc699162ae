# After a restore, an optional wait used up its saga's deadline

**Found by** an independent tester, on real nodes. Five minutes after the release, the manual's 3-D Secure saga ended `compensated` with the old cluster's capture standing.

**Cause.** `SagaRow.postponeTo` moved the wait's time-out and the deadline to the same instant.

**Fix.** The deadline is kept behind the wait by the plan's own allowance, and also allows for the waits still to come. Moving it only as far as the wait moved would
not help a saga that was held at a call before its wait.

**Cost.** None.

**Test.** `RestoreTest.anOptionalWait*`, whose two cases failed before.
