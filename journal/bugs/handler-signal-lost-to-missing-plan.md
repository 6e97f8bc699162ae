# A handler's signal was set aside when it met a build without the plan

**Found by** an independent tester, after a forced rollback and a return: the saga went on waiting for a signal that had been sent in time, and the sender's callback never ran.

**Cause.** Such a signal went among the refused messages, which only an operator sends again. A later cancel from the same object overtook it, and the saga's time-out did too.

**Fix.** `DeferredMessages` keeps it in a queue of the saga's own, in format 3. Handlers' later signals and cancels join the queue. While it is not empty the saga is listed, and none of its time-outs is acted on.
Every wake tries the queue first, and a change of build wakes every listed saga. If the saga ends meanwhile, as by an operator's cancel, the queue is sent round again and gets ordinary refusals.

We first thought of marking refused messages as ones to retry by themselves, which needs no new row. But then every time-out and every cancel would have to search the list of stalled work.
Our first version changed the saga's row without putting it, so that taking the message decoded a second copy and looked for a deleted row.

**What remains.** In format 2, and beyond 1 MiB of queue, the signal is listed as refused as before.

**Tests.** `SagasAcrossBuildsTest.aSignalWaitsForABuildWithThePlanAndNeitherATimeOutNorACancelPassesIt` and `aSignalThatWaitsIsRefusedIfAnOperatorCancelsItsSaga`.
