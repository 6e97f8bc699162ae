# An older build overwrote a stored field that it only derives in a getter

**Found** by an independent tester, on real nodes. An invoice stored as `paid: true` was unpaid for good after a turn on a build whose `isPaid()` was `due == 0`.

**Cause.** A derived field is written, so it is passed over when read, whoever wrote it. The tester suspected `SkippedFields.forgetOwn`, but that serves only builders: `AnnotatedRecords.skipDerived` has Jackson skip the name unseen.

**Fix.** Comparing values is not enough, since a helper may read the clock or change between builds. So the writer says which fields it derived, by a space after the value (`DerivedFields`).
A stored field with no such mark that differs from this build's result is [carried](own-deserializer-loses-added-field.md) in its place. Clients of the older build still see its own result.

**On the way.** A build that lacks the helper carried its result without the mark, which would have turned it into a real field. It now keeps the mark.

**Cost.** A byte for each derived field. Every release's reader passes over it, so it needs no new format. A real field that becomes a helper is kept while the two differ, like any field removed without a migration.

**Test.** `SwallowedFieldsTest`. `IgnoreUnknownTest`'s stored texts now have the mark.
