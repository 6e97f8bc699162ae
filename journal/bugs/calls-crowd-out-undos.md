# Calls to services crowded out undos

**Found** while tracing [a test that failed by chance](marginal-simulation-tests.md).

**How it showed.** In the first two seconds of a flood of checkouts, a declined checkout's undos took 130 to 210 ms at the 99th percentile, against
some 95 ms later on. The urgent lane, which has the largest share of a loop, had waits of up to 70 ms.

**Cause.** Calls are marked at the end of a round, outside the scheduler, and had a whole round's time: as much as all other kinds of work together.
They are launched after the commit, which nothing charges. When a burst of sagas reached their charge, the loop spent 4 to 6 ms after each commit
on launching calls while replies and undos waited. Each call then came back as an outcome, which queued ahead of later undos' outcomes.

**Fix.** If urgent work is still ready at the end of a round, calls get a sixteenth of a round (`Leader.endRound`). They are never stopped, and they have
the whole round again once urgent work has caught up. The sixteenth was the first value tried.

**Cost.** On a full loop, a call waits longer to begin. Checkouts finished in the simulated flood did not fall: 3,000 to 3,140 a second, against
2,960 to 3,080 before. It was not measured on real nodes.

**Test.** `AdmissionTest.undosPassTheCallsOfABurstOfSagas`. Over 12 seeds its figure was 185 to 236 ms without the fix, and 48 to 68 ms with it.

**What failed.** The first guess was that the pacer held calls and then let them out together. A trace showed that no call had waited for it.
Declaring the queue of starts congested sooner, by counting new peaks of its delay, ended the backlog earlier in four runs. But undos still took up to
258 ms while it lasted, so that was dropped.
