# The sink committed past a dead letter that was never written

**Found by** an independent tester. A bad record of nearly 1 MiB vanished, as did every dead letter once the topic was forbidden.

**Cause.** Connect's `RetryWithToleranceOperator.report` leaves out the producer's futures that are already done, failed ones included, and returns success if none is left.

**Fix.** A future that has succeeded by the time it is returned proves nothing. The sink reports the record again, and fails the task at it after five such answers. It does not fail at the first, since a true write can finish while the thread is off its core.

**Cost.** In that rare case a dead letter is written twice.

**Not mended.** Connect writes the dead letter of a converter's or a transform's failure itself, and neither waits for it nor tells the task. A gap in the offsets can't be told from compaction or a transaction's marker. `ByteArrayConverter`, which the manual uses, never fails.

**Test.** `PipelineTest.aDeadLetterThatConnectCallsWrittenAtOnceIsNotBelieved`. The other tests had modelled a write as a completed future, which is the very assumption that was wrong.
