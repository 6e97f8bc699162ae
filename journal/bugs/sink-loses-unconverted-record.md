# The sink committed past a record that Connect could neither convert nor write

**Found by** us, as what [an earlier fix](sink-loses-unwritten-dead-letter.md) left. A record that was not JSON, and too large for the producer, was in neither Skald nor the dead-letter topic.

**Cause.** Connect sends such a dead letter itself and doesn't wait for it. The task sees only a gap in the offsets, as it does after a filter or a transaction.

**Fix.** `DeadLetterWatch` reads the worker's metrics. A task commits only once the dead letters' producer is idle and has had no failure. After a failure it fails.

**Rejected.** Allowing `errors.tolerance=all` only with converters that can't fail would bar Avro and JSON. A producer of the sink's own would need the brokers' settings a second time.

**Workers without those MBeans,** as when their producers have a `client.id`, at first got only a warning, and could still lose the record. A tolerant task now refuses to start there. `SkaldSinkTaskTest.aTolerantTaskDoesNotStartWhereItCannotFollowConnectsDeadLetters` shows it, and so does `ConnectorsIT.aTolerantSinkRunsOnlyWhereItCanFollowConnectsDeadLetters` on a real worker.
We refuse even with converters of bytes, since a task can't see the worker's converter of headers.

That refusal at first also failed the tasks of a 0.4.0 connector on another worker, which gives them no numbers. Such a task now takes its number from the name that Connect gives its thread. We tried that on a real worker, with a connector that was patched to give none.

**Not covered.** From our knowledge of the producer, untested: a batch that it splits leaves its pool, so it can look idle between that batch's attempts.

**Cost.** A metric is read for each poll. After any failed dead letter, the restart replays from the last commit.

**Test.** `ConnectorsIT.noOffsetPassesARecordThatConnectCanNeitherConvertNorWrite`.
