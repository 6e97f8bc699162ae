# An outage undid a saga at an optional wait

**Found** by an independent tester. 20 of 20 sagas were undone for their deadline at a wait that should have led on.

**Cause.** The deadline counts from the wait's planned end, and was judged before the wait was ended.

**Fix.** Rests and waits end first, which begins the deadline anew, and the deadline is judged last. A wait that needs its signal now also gives the right reason. It costs nothing.

**Test.** `PlanTimeTest.anOptionalWaitLeadsOnAfterAnOutageLongerThanTheDeadline`.
