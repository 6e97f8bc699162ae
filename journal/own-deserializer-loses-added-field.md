# An older build erases an added field of a record that has its own deserializer

**Found** by an independent tester, on real nodes. 0.2.0 did the same. **Still open, with no attempt in code.** A delegating creator that takes a `Map`, or a `@JsonAnySetter` that discards, does so too.

**Cause.** Such a reader consumes the field itself, so the value passes for one that was read whole.

**Leads.** Waiting whenever the stored JSON has names that a rewrite lacks would stop the programs that use such a reader to retire or rename a field, which is its commonest use.
Carrying those names could apply a field twice, if the reader folds it into another. Carrying only those whose absence leaves the value as it is looks sound.

**Test.** `IgnoreUnknownTest.anAddedFieldOutlastsAnApplicationsOwnReader` is expected to fail.
