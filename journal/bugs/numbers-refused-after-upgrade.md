# Numbers and sorted collections that 0.2.0 stored were refused

**Found** by an independent tester, who ran the two releases' codecs side by side. Every write got 500 for a `Byte` or an `AtomicLong` in an `Object` field, a small `Long` under `Id.DEDUCTION`
or with `shape = STRING`, a `TreeSet` under `@JsonDeserialize(as = LinkedHashSet.class)`, and a `TreeMap` behind a getter's view under `@JsonNaming`.

**Cause.** The round trip [insisted on each class](number-changes-class.md), even where no mark could keep it. But 0.2.0's manual said to read such numbers as `Number`, so nobody gained by the refusal.

**Fix.** `Byte` and the atomic numbers have marks. Where no mark reaches, a number comes back by its size, as it did. A view's field is found by its name in JSON, and a field that names its own class gets that class.

**Left as it was.** Any other sorted collection that would silently stop sorting is refused, since a handler that takes its first item would be wrong.

**Test.** `ClassMarksTest.aViewGoesOnSortingUnderAnotherName` and `aFieldThatStatesItsOwnFormNeedsNoMark`, and two in `StoredValuesTest` that used to assert the refusals:
`aNumberKeepsItsClassWhereTheTypeLeavesThatOpen` and `beforeATypesTagASortedMapIsRefused`.
A number before a tag has [since kept its class](number-before-tag-changes-class.md).
