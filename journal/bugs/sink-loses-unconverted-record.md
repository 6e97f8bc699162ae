# The sink committed past a record that Connect could neither convert nor write

**Found by** us, as what [an earlier fix](sink-loses-unwritten-dead-letter.md) left. A record that was not JSON, and too large for the producer, was in neither Skald nor the dead-letter topic.

**Cause.** Connect sends such a dead letter itself and doesn't wait for it. The task sees only a gap in the offsets, as it does after a filter or a transaction.

**Fix.** `DeadLetterWatch` reads the worker's metrics. A task commits only once the dead letters' producer is idle and has had no failure. After a failure it fails.

**Rejected.** Allowing `errors.tolerance=all` only with converters that can't fail would bar Avro and JSON. A producer of the sink's own would need the brokers' settings a second time.

**Workers without those MBeans,** as when their producers have a `client.id`, at first got only a warning, and could still lose the record. A tolerant task now refuses to start there. `SkaldSinkTaskTest.aTolerantTaskDoesNotStartWhereItCannotFollowConnectsDeadLetters` shows it.

**Not covered.** From our knowledge of the producer, untested: a batch that it splits leaves its pool, so it can look idle between that batch's attempts.

**Cost.** A metric is read for each poll. After any failed dead letter, the restart replays from the last commit.

**Test.** `ConnectorsIT.noOffsetPassesARecordThatConnectCanNeitherConvertNorWrite`.
