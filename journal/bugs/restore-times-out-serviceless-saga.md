# A restored saga timed out before the recovery had ended

**Found by** an independent tester. A booking that the old cluster had completed was compensated five minutes after `release-calls`, before its client had repeated the signal.

**Cause.** Time stood still for sagas in doubt only if the application declared a service. That test belongs to listing their calls. A saga waits for a client's repeat either way.

**Fix.** The condition is gone from `SagasInDoubt.stopsTime`.

**Cost.** Such an application's sagas now hold their stock until `end-recovery`, as the manual says.

**Tests.** `RestoredChildTimeTest#aSagaWaitsForItsClientsRepeatThoughNoServiceIsDeclared`, and `checks/finds/restore-times-out-serviceless-saga`.
