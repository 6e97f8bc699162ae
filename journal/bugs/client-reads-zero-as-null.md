# The Java client read an omitted `Long` 0 or `Boolean` false as null

**Found** by an independent tester, on a real node, under `@JsonInclude(NON_DEFAULT)`. A `Date` of 0, a nil `UUID`, an empty tree and a wrapper of `""` went the same way.
By reading, so did an empty value in a `@Nullable` field or an ordinary class, and a null string or list was read as empty.

**Cause.** The answer omitted two values of one field, so no reader could tell them apart.

**What failed.** The client read a boxed primitive as its zero. That [misread a null](client-reads-null-as-zero.md), and was taken back.

**Fix.** The node writes a field that Jackson has omitted, unless the client gives an absent field that very value (`OmittedValues`). That applies to states, results and published results.
Stored bytes and requests to services are as they were, so no fingerprint or key changes.

**Rejected.** Reading each answer back, and writing every field if it differs. One zero would have brought out every null.

**Cost.** Every client sees those fields: a boxed zero, say, or a null in a string under `NON_EMPTY` that is not `@Nullable`. An ordinary class is instantiated to see whether an omitted value is its initial one.

**Left as it was.** What a `CUSTOM` filter or an own serializer's `isEmpty` omits, since it may be a secret. A null in an ordinary class, since a getter may give one that the setter does not take.
The result of a saga with a callback is shown as it is stored, so a null that is not `@Nullable` may be absent there: `ValuesTest.aNullReachesTheClientFromASagaWithACallback` is expected to fail.

**A regression**, found by an independent tester. The nulls of 10,000 sparse records took an answer of 189 KB past 1 MiB, so it got 500, and a saga with such a result could not end.
An answer that would pass its limit is now written as 0.2.0 wrote it, so there the client still misreads those fields. That holds for states, results of handlers, sagas and actions, and published results.
`ValuesTest.anAnswerKeepsItsNullsOnlyWhileTheyFit` and `soDoesASagasResult` show it.

**Test.** `JacksonTypesTest.anOmittedZeroIsReadAsZeroEvenIfItIsBoxed` and the four after it, and `ValuesTest.aZeroThatJsonIncludeWouldOmitReachesTheClient`.
`StoredValuesTest.jsonIncludeDoesNotHideAnAddedField` used to assert an answer that the client misread.
