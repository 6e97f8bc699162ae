# An older build erases a field that it derives in a getter which returns null (open)

**Found** by an independent tester, on real nodes, in a rollback. 0.2.0 does the same. In a class with `@JsonInclude(NON_NULL)`, the older build has a helper `getNote()`, and the newer one a real field `note`.
If the helper returns null, the older build's turn gets 200 and the note is lost.

**Cause.** `SwallowedFields` compares a stored field with the derived one that this build writes, and here none is written.

**Why it is open.** The field could be kept by its name, but a build that has replaced a field with such a helper would then keep it too. Once the helper had a value, a turn that rebuilt the record in a list would wait for good, where 0.2.0 goes on. Not tried.

**Test.** `SwallowedFieldsTest.aStoredFieldOutlastsAHelperWhoseNullIsOmitted`, expected to fail.
