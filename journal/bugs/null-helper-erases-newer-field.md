# An older build erased a field that it derives in a getter which returns null

**Found** by an independent tester, on real nodes, in a rollback. 0.2.0 does the same. In a class with `@JsonInclude(NON_NULL)`, the older build has a helper `getNote()`, and the newer one a real field `note`.
If the helper returns null, the older build's turn gets 200 and the note is lost.

**Cause.** `SwallowedFields` compares a stored field with the derived one that this build writes, and here none is written.

**Fix.** The text that is written only for that comparison has the helper's null. What is stored still omits it, since a newer build would read it over its field's initial value.

**Cost.** As with [any other helper](helper-getter-erases-newer-field.md), a build that has replaced a field with one keeps the field, like one removed without a migration. So a turn that leaves its record in doubt waits, and asks for a migration.
A value that 0.2.0 wrote last is not affected.

**Test.** `SwallowedFieldsTest.aStoredFieldOutlastsAHelperWhoseNullIsOmitted` and the two after it.
