# A saga past its deadline took a signal, and was then undone

**Found by** an independent tester, on real nodes, just after an outage. Signals got 200 from sagas whose deadlines had passed, and 3 of 100 called the provider before they were undone.

**Cause.** Only its timer made a saga look at its deadline, and a signal can overtake a backlog of timers.

**Fix.** A signal first wakes a saga whose deadline has passed, as its timer would, and is then refused as too late. A saga that holds handlers' messages for another build is left
alone, since its time may stand still. So is one that has only passed the wait's time-out: it can still complete, and loses nothing by taking the signal.

**Cost.** A saga that such a signal would have completed in the same turn is now undone, as the manual says.

**Test.** `OverdueSignalTest`, which failed before. Outages and steps of the clock showed nothing at first, since timers take no virtual time. They must fill more than one batch, which the long ids bring about.
