# Later records passed the one that failed the task

**Found by** an independent tester. A sink with no dead-letter topic stopped at a refused fee, and the five deposits after it had been applied.

**Cause.** Each call names the one before it, and a stored refusal counts as handled. That is right for a sink that writes dead letters, and wrong for one that stops.

**Fix.** Such a sink names its predecessor with `done` in place of `call`, and the node then lets the call go only if that one succeeded. The word is never stored, so no key changes.
A node of 0.6.0 does not know it and answers 412, after which the record leads the next batch. That is slow for a busy key, and right.

We rejected stopping every sink's batch at a refusal: a key that refuses each record would resend up to 1,000 records for each.

**What remains.** Later records do pass a refused one whose dead letter then can't be written. They would have passed it in any case.

**Tests.** `PipelineTest.withNoDeadLetterTopicNoRecordPassesOneThatIsRefused`, and the check of this name.
