# A wait that had run out still took its signal

**Found** by an independent tester. After an outage, 54 of 60 approvals that were at least 3 s late completed their sagas.

**Cause.** Signals are served ahead of timers, and only the saga's deadline was checked first. Replies were checked against nothing. A wait beside running pages also counted as open, since its stage was.

**Fix.** One rule: what fell due before an event counts before it. A saga whose timer is due acts on that before it takes a signal, a step's reply or a child's report. A wait is closed once its stage has begun and it is not pending. Each reply costs one more comparison, and a saga whose last reply comes after its deadline is now always undone, where that was a race.

**Test.** `PlanTimeTest.aWaitThatHasRunOutTakesNoSignal`. Late replies and the wait beside pages have no test of their own.
