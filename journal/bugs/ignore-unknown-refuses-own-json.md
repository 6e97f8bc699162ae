# A type that needs `ignoreUnknown` to read its own JSON could no longer be stored

**Found** by an independent tester, on real nodes. A builder's class with a helper such as `isFree()`, or a subtype with no field for its visible tag, worked on 0.2.0 and then got 500 on every write.

**Cause.** `ignoreUnknown` is [hidden from Jackson](ignore-unknown-drops-added-field.md), so what this very build had written counted as a newer build's field.

**Fix.** When a class that asks for it has skipped fields, the value is written and read once more. What is skipped then too is the build's own: it is not carried, fails no read-back or migration, and is no sign of a rename.

**Cost.** Each read of such a type takes three parses and a write.

**Test.** `IgnoreUnknownTest.aHelpersResultIsNoOtherBuildsField` and `norIsAVisibleTagEvenBesideAnAddedField`.
