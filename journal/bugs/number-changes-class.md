# A number in a field of type `Object` came back as another class

**Found** by us, in reading the round trip. A small `Long` came back as an `Integer`, and a `Double` as a `BigDecimal`, so a cast or an `equals` in the next turn went wrong.

**Cause.** JSON has one kind of number, and the round trip let the class go.

**Fix.** Refusing would have failed every `Map<String, Object>` with a `Long` in it. The class is kept in [a mark](sorted-collection-comes-back-unsorted.md) after the number, and the round trip now insists on it.
It has [since stopped refusing](numbers-refused-after-upgrade.md) a number that no mark can keep.

**Cost.** Two to seven bytes for each such number, and the marks' extra passes. A program that stored a `Double` and cast what came back to `BigDecimal` must read a `Number`.

**Test.** `StoredValuesTest.aNumberKeepsItsClassWhereTheTypeLeavesThatOpen`. `untypedValuesKeepTheirDigitsOrAreRefused` used to assert the change of class.
