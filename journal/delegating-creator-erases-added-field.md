# An older build erases an added field of a record that is made from a tree or a map

**Found** by an independent tester, on real nodes, in a rollback, with three kinds of record. 0.2.0 did the same. Two are fixed.

**Cause.** `SwallowedFields` did not count a `converter`, or a `@JsonCreator` that does not state its mode, as the application's own reader.

**Fix.** It counts a converter, and a creator whose only parameter is a tree or a map.

**Still open.** A record whose `@JsonValue` is a map still loses the field, with a 200. Its JSON object is written from the map, and nothing traces that to the record.
That takes a wrapper around Jackson's serializer for every `@JsonValue`, which was too wide a change to make late, and was not tried.

**Test.** `SwallowedFieldsTest.anAddedFieldOutlastsAConverterAndACreatorWithNoMode`. `anAddedFieldOutlastsARecordThatIsWrittenAsAMap` is expected to fail.
