# An interrupted call withheld its idempotency key

## How it showed

An independent tester interrupted a thread in `SkaldClient.call`. The exception said to repeat the request, but had no key, so the repeat
deposited twice.

## Cause

The key was made inside `AsyncClient`, and `SkaldClient.join` knew only the future. For the same reason it called an interrupted read
unknown.

## Fix

`SkaldClient` takes the key first, and `join` is told the key and whether the request writes. A thread that is already interrupted sends
nothing, and is told so.

## Cost

None.

## Test

`TruthfulAnswersTest`: `anInterruptedCallCanBeRepeatedUnderItsKey`, `anInterruptedReadHadNoEffect` and
`aThreadThatIsAlreadyInterruptedSendsNothing`.
