# The TypeScript client sent -0 as 0

**Found** among the known issues. A double lost its sign.

**Cause.** `JSON.stringify` drops it. A node dropped it too, since Jackson reads `-0` as a whole number.

**Fix.** The client sends `-0`, and a node keeps its sign for a `double` or a `float`. An `int` would have refused `-0.0`, and `Math.round(-0.2)` gives that zero.

**Cost.** None measured. Both zeros have one hash, so a repeat still matches.

**Tests.** `WholeValuesTest.aZeroKeepsItsSignWithoutAFraction`, and `test_a_negative_zero_suits_an_int_and_keeps_its_sign_in_a_double`.

**Still open.** A `-0` that comes before its object's type tag loses its sign. Jackson holds such tokens in a buffer of its own, as whole numbers. `WholeValuesTest.aZeroKeepsItsSignWhereverItsTagIs` shows it.
