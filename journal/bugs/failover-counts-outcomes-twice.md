# A failover counted some outcomes twice

**Found** as the metrics were written, and left as a caveat in the manual.

**Cause.** A leader counted sagas, steps and schedules as it ran them. If their batch was lost, its successor ran and counted them again.

**Fix.** They are counted at the commit. Attempts and turns still count as they run, since a repeated one did take place.

**Cost.** One small allocation for each. A leader that is replaced just as a batch commits does not count it.

**Test.** `SagaStatusTest.workThatALeaderCouldNotCommitIsNotCounted`.
