# An older build erased an added field of a record that is made from a tree or a map

**Found** by an independent tester, on real nodes, in a rollback, with three kinds of record. 0.2.0 did the same.

**Cause.** `SwallowedFields` did not count a `converter`, or a `@JsonCreator` that does not state its mode, as the application's own reader.

**Fix.** It counts a converter, and a creator whose only parameter is a tree or a map.

**Second fix.** A record whose `@JsonValue` is a map or a tree still lost the field, since nothing traced that object to the record. Its serializer is now wrapped like an application's own.
A class that only wraps a map is not, since an entry that its constructor drops is no field.

**Test.** `SwallowedFieldsTest.anAddedFieldOutlastsAConverterAndACreatorWithNoMode`, and `anAddedFieldOutlastsARecordThatIsWrittenAsAMap` and the two after it.
