**Harm:** a wrong outcome. An approval that was first sent after its wait had run out gets 200, and completes a saga that should have been undone.

**Promise:** sagas.md: a saga decides to undo when "a signal that it needs does not come in time". `Plan.awaitSignal` "undoes the saga after `timeout`".

**Trigger:** an ordinary outage across the end of a wait. The signal comes before the timer has run, and may be late by up to the saga's whole deadline.

**Seen** by an independent tester: 54 and 52 of 60 approvals, each at least 3 s late, completed their sagas, in 2 runs of 2. In the control, with no pause, none did.

**Cause** (read): `Interventions.undoIfOverdue` looks only at the saga's deadline, which lies a whole deadline beyond the wait's time-out. Signals are served ahead of timers, which are bulk work.

**Siblings** (read): timers that are behind a mass of others should do the same with no fault. So should an optional wait, and a handler's signal. A step's reply that comes after its `within` or the deadline is not checked against them either (`SagaMachine.applied`).
