# One saga's refusal stopped its shard's timers

An independent tester (a model) threw `Refusal` from the function of a `finish` step, as Kotlin allows. No other saga of that shard timed out again, even
after a restart. Its loop used a whole core, and nothing was listed.

**Cause.** A refusal meant "decide to undo", which does nothing once a saga has decided. The saga got neither a stall nor a time to retry, so its timer
stayed at the front of the queue, and due.

**Fix.**

- A refusal past the point of no return stalls the saga, as any other exception there does. That also covers the function of a final fallback.
- One rule of the loop: a timer that has run must have moved or gone. If not, `SagaEngine.runTimer` lists that saga, logs an error and backs it off.
- A second such timer was found by reading. A deferred step kept its time to be sent again while its saga was being undone. If its undo waited for another
  step's reply, the loop spun for up to 30 s. Such a step now has no timer.

A saga that 0.6.0 left in this state is due, so it is listed as soon as this release leads its shard.

**Rejected.** Halting at a timer that has not moved, as for a broken invariant. The row is the same on every replica, so that would stop each in turn.

**Cost.** One comparison for each timer.

**Tests.** `UnsteadyPlansTest.aFinalStepsFunctionThatRefusesStallsItsSagaUntilItGivesWork`, and in `SagaEngineTest`,
`aTimerThatDoesNotMoveListsItsSagaAndHoldsUpNoOther` and `aStepThatWillNotBeSentAgainHasNoTimer`. In the seeded simulation, each toll's last function refuses once.
