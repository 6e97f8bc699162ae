# The Java client and `export` changed some values

## How it showed

An independent tester saw `-0.0` arrive as `0.0`, a `float` arrive changed, and a set lose its order.

## Cause

Answers were parsed into trees of `BigDecimal`, which has no negative zero. Jackson reads a `float` from a tree by way of a `double`, which
rounds twice, so 7.038531E-26 became its neighbour. Sets were read into `HashSet`.

## Fix

`AnswerJson` keeps a zero's sign, reads typed values from their text, and reads sets into `LinkedHashSet`, as nodes do.

## Cost

A typed result is written and parsed once more.

## Test

`TruthfulAnswersTest.valuesArriveAsTheyWereSent`.

## On the way

The first fix still read values from the tree, on the belief that the `float` was the zero's fault. The test showed otherwise.

The test kit lost a zero's sign in the same way, so `AnswerJson` moved to `skald-model` and serves both. The same tester could not send an empty
`OptionalInt`, which is written as null and was refused as that. It now counts as optional, as `OptionalLong` and `OptionalDouble` do.
`ExactAnswersTest` shows both.
