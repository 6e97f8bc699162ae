# The Java client took a result with its own serializer for a rename

**Found** by an independent tester, on a real node with one build. It was a regression from 0.2.0. The serializer added `display` and omitted a null `note`, and the client threw after the call had succeeded.

**Cause.** `AnswerRecords` took a record's properties for what this build writes, even if the application's own code writes it.

**Fix.** In a record with its own serializer, converter or `@JsonValue`, an absent field is no sign of a rename, and is read as an omitted null.

**Cost.** As in 0.2.0, the client does not notice a real rename in such a record.

**Test.** `JacksonTypesTest.whatAnOwnSerializerAddsAndOmitsIsNoRename`. `aRenameIsNoticedInARecordWithItsOwnSerializer` is expected to fail, and shows the cost.
