# An older build erased an added field of a record that has its own deserializer

**Found** by an independent tester, on real nodes. 0.2.0 did the same. A delegating creator that takes a `Map`, or a `@JsonAnySetter` that discards, did so too.

**Cause.** Such a reader consumes the field itself, so the value passed for one that was read whole.

**Fix.** A turn writes such a value straight back and compares the two texts (`SwallowedFields`). If the stored record has all that this build writes, and more, the rest is carried like any added field.
If it has not, the reader has converted an older form, as in a rename, and nothing is carried. At first a write that could not carry them waited; see [converting-reader-blocks-every-write](converting-reader-blocks-every-write.md).

**Rejected.** One rule for every construct: "carry or wait for whatever a rewrite lacks, if a newer build wrote the value". A stored value does not say which build wrote it. Without that, the rule stalls or
undoes a reader that renames a field, a constructor that prunes a map, and a getter that reads the clock. So the guards on fallbacks stay.

**Cost.** One more write at each turn's read of a type that is not made of plain records alone, and two more parses if the texts differ. Not measured.
A field that such a reader retires is now kept, like one removed from a plain record, unless 0.2.0 wrote the value last.

**Still open.** By reading, a field is dropped from a value that holds a raw JSON object, or that was too large to be written in full.
See also [ignored-name-erases-newer-field](ignored-name-erases-newer-field.md) and [schema-number-loses-added-field](schema-number-loses-added-field.md).

**Test.** `SwallowedFieldsTest`, and `IgnoreUnknownTest.anAddedFieldOutlastsAnApplicationsOwnReader`.
