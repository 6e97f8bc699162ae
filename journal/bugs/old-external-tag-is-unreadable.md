# A value of 0.1.0 with a tag beside its field could not be read

**Found** as the reader of old values was written, and listed as an open bug.

**Cause.** That reader took `@JsonTypeInfo` on a component for a mere tag of the record, and read the record itself, with no knowledge of `EXTERNAL_PROPERTY`.

**Fix.** Jackson reads such a record, as it wrote it. It costs nothing.

**Test.** `OldValuesTest.aTagBesideItsFieldIsRead`. Its JSON is Jackson's, and was not written by 0.1.0 itself.
