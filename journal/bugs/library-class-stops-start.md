# A library's class in a state could stop the start

**Found** by an independent tester, by reading.

**Cause.** The list of [omissible fields](rollback-revives-field-of-annotated-record.md) reflects on every class in a state, even one that the application's serializer writes.
That throws if a method names a class from an optional dependency which is not there.

**Fix.** Such a class is passed over. Jackson can't look inside it either.

**Test.** `OmissibleFieldsTest`.
