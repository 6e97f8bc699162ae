# Rolling back a change of time-outs undid sagas that had begun a wait under the other build

**Found** by an independent tester, on real nodes. 20 of 20 sagas were undone just after their signal got 200, with 19 minutes left.

**Cause.** The other build's longer wait fitted into the time that was added for a later, conditional one, so the deadline and [the hash of the time-outs](shifted-time-outs-undo-saga.md) stayed as they were. Back on the first build the saga seemed to follow its plan exactly, and skipping that wait took off time that was already spent.

**Fix.** A saga forgets the hash once it begins a stage under other terms. From then on it is always left the time that its plan still needs.

**Cost.** Such a saga's deadline may be later than the plan's.

**Test.** `ShiftedTimesTest.aRollbackTakesOffNoTimeThatTheOtherBuildsWaitHasUsed`.
