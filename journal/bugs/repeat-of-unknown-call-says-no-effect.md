# The repeat of an unknown call could say "no effect"

## How it showed

An independent tester followed the manual's loop through an outage: a payment's outcome was unknown, so it was repeated under the
exception's key. The repeat could not connect, and said that it had had no effect. The payment had been applied.

## Cause

Each invocation began with no doubt, so its answer was true only of itself. Starts, signals and cancels did the same.

## Fix

`Doubts` remembers each write under a caller's key or a saga's id that ended unknown, or that its caller stopped waiting for. A later
failure of the same write stays unknown, unless it is a conflict. A key in the form that clients make is in doubt from the start, since it
can only have come from an exception. A caller's own key that another process used can't be known, and the manual now says which answers are
final then. `skald call` is such another process.

## Cost

Up to 1 MiB for each client. After a million unknown writes, about one in eight other failures is called unknown too.

## Test

`TruthfulAnswersTest`: `aRepeatThatIsTurnedAwayLeavesTheFirstTryInDoubt`, `aKeyThatAClientMadeIsInDoubtInAnyOtherClient` and
`anInterruptedCallStaysInDoubtThroughItsRepeats`.

## On the way

The fix for [interrupted calls](interrupted-call-loses-key.md) had made this easier to meet: a thread that repeated at once, with its flag
still set, was told that nothing had been sent. Only a call under a fresh key may say that. A set of keys would have to forget some in a
long outage, just when they matter, so it is a set of hashes.
