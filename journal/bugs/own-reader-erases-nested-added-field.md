# An older build erased an added field of a record inside one with its own deserializer

**Found** by an independent tester, on real nodes, in a rollback. 0.2.0 did the same.

**Cause.** An order's deserializer also made its lines, but `SwallowedFields` looked only at the record that names the reader.

**Fix.** It now looks at every record inside that one too. What it finds never fails a turn; see [converting-reader-blocks-every-write](converting-reader-blocks-every-write.md).

**Cost.** A field that such a reader retires from an inner record is now kept, unless 0.2.0 wrote the value last.

**Test.** `SwallowedFieldsTest.anAddedFieldOutlastsTheReaderOfARecordAroundIt`.
