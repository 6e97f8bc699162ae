# A call that was passed over was never made

**Found** by an independent tester. A booking waited until near its deadline, a step beside it then rested, and the idle service was never called.

**Cause.** The leader marked the row as taken and counted on the saga to drop it. Rests, waits, upgrades and restores all move a deadline, and none gave the row back.

**Fix.** A call is passed over only until 250 ms after the deadline by which it was judged (`LateSteps`). If it is still there, it is judged again. Telling the queue from each place that moves a deadline would be prompter, but the next such place would forget. The cost is a key in memory for those few seconds.

**Test.** `PlanTimeTest.aCallThatWasTooNearItsDeadlineIsMadeOnceThatMoves`.
