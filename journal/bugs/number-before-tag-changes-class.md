# A number before a type's tag came back as another class

**Found** by us, as what [the marks](number-changes-class.md) left: a `Long` or a `Double` in an `Object` field before a tag, or under `Id.DEDUCTION`.

**Cause.** Jackson replays those fields from a buffer, which does not know where they were in the text, and so where their marks are.

**Fix.** A read of marked JSON has buffers of its own (`MarkedBuffers`). They hold a marked number as a new string, whose identity leads back to its place.

**Rejected.** Failing the turn, which [had stopped programs](numbers-refused-after-upgrade.md) that worked on 0.2.0.

**Cost.** Two to ten bytes for each such number. A sorted collection there is still refused.

**Test.** `StoredValuesTest.beforeATypesTagANumberKeepsItsClass` and the two after it.
