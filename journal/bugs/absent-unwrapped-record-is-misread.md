# An absent unwrapped record was refused, or read as zeros

**Found by** an independent tester. A request that left out a `@JsonUnwrapped @Nullable` record got 400, where 0.4.0 gave 200. With a prefix, the Java client read a null one as a record of zeros.

**Cause.** Jackson makes an unwrapped record even from no fields. The node then required them, and the client passed over any absent field that had a prefix.

**Fix.** `NullableUnwrapped` reads such a record as null if the JSON has none of its fields, in the node and in the client. The client now checks a field with a prefix like any other.

Jackson's `USE_NULL_FOR_EMPTY_UNWRAPPED` does not look at `@Nullable`. Its `collectAllPropertyNamesTo` is missing from 3.1, which Spring Boot supplies.

**What that left.** We found that an empty `Optional`, a component whose written-out constructor lacks `@Nullable`, and an undeclared null were still read as records of nulls, or refused. The first two now count as `@Nullable`.
In an answer, so does a record that is not customized and has a field which is always shown. An undeclared null of any other record is still read as a record of nulls.

**Cost.** A nullable unwrapped record that writes no field at all has the same JSON as null, and reads as null.

**Tests.** `WholeValuesTest.aNullableUnwrappedRecordIsNullWithoutItsFields`, `soIsOneInAnOptionalOrBehindAConstructorThatIsWrittenOut` and `inAnAnswerSoIsAnyThatWouldHaveShownAField`.
