# A connector that is made again under another name applies a dead letter

Found by an independent tester. It is not a regression: by its code, 0.4.0 stores no such refusal at all.

**Harm.** A record is both a dead letter and applied, so whoever sends the dead letters again pays it twice.

**Promise.** `docs/kafka.md`: a dead letter is never applied, even if other settings would take it.

**Trigger.** A record's header names a handler that the sink does not list. The connector is made again under another name, with that handler added.
No handler is renamed. It is avoided only by putting the old sink's first handler in `skald.former.handlers`, though that is still in use.

**Cause.** `MessageReader.standIn` has the refusal stored under the sink's first handler, and not the one that the record names. So `KeyedRecords.match`
finds neither the same sink nor the same handler.
