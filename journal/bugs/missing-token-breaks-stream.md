# One null token broke all later sagas of a client

## How it showed

An independent tester suspected it from reading. When a token's supplier gave null once, that start threw a `NullPointerException`, and the
client kept a stream with a null token for that node.

## Cause

`SagaStreams` allowed for a supplier that throws, but not for null.

## Fix

Null counts as a supplier's failure, so that one request fails with 400.

## Cost

None.

## Test

`TruthfulAnswersTest.aTokenThatIsMissingOnceFailsOnlyThatRequest`.
