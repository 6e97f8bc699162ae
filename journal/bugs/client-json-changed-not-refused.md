# Some bodies that should have got 400 were changed and accepted

**Found** by an independent tester: two spellings of one `UUID` or `Instant` as a map's keys, NaN in an `OptionalDouble`, and 30 February as a `Date`.

**Cause.** Each check covered only the types that we had thought of. Keys were compared with their text, which works only for whole numbers.

**Fix.** Keys are compared once they are read, whatever their type. `OptionalDouble` and `CharSequence` are checked like their plain kinds. A `Date` must exist and be in whole milliseconds. Looking for more of the kind found a
`TimeZone` with an unknown name, which was read as GMT.

**Test.** `ClientValuesTest.aDoubtfulValueIsRefusedByName`.
