# A dead letter is applied after its handler is added to the sink's list

Found by an independent tester.

**Harm.** A record is both applied and a dead letter. An operator who sends dead letters again, as the manual says, applies it twice.

**Promise.** `kafka.md`: "A dead letter is never applied, even if a later build would take it."

**Trigger.** A record's header names a handler that `skald.handler` does not list yet, and the operator adds it before that offset is committed. An outage of Skald holds the offset back, as would any earlier record that waits or fails.

**Cause.** `Pipeline.add` rejects what `MessageReader` can't read without asking Skald, so no refusal is stored under the record's key, and a replay judges it by the new settings.
By reading, a mended converter or transform does the same. Failing the task at an unlisted handler would close this case.
