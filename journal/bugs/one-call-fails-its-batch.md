# One caller's bad value failed other callers' calls

## How it showed

An independent tester sent one message with a map key of 1,100 bytes among 2,000 sound deposits. Hundreds of the deposits failed for good
with 400.

## Cause

The node cut bodies out of a batch with a parser that enforced the limits on names and numbers, and refused the whole batch. The client then
gave that answer to every call that had happened to travel in it.

## Fix

Both ends changed. The node's parser no longer limits names or numbers, so the core refuses that one body. Jackson keeps the names that it
has seen in its factory, which was the reason for the limit, so each batch now has a factory of its own. The client halves a batch that is
refused whole with 400 or 413, until each call has its own answer. That covers older nodes, bodies nested too deeply, and a proxy's limit on
size. A 408 is repeated.

A batch whose answers came to over 64 MiB got 503 as a whole, and so did every repeat of it. Now only the answers that don't fit are
replaced by 503, so each repeat gets further.

## Cost

A factory for each batch, which was not measured. One bad call among 1,000 costs up to ten more rounds, when the whole batch is refused.

## Test

`TruthfulAnswersTest.aBatchThatIsRefusedForOneCallFailsOnlyThatCall`, and in `RoutesTest`, `aLongNameOrNumberInOneBodyIsLeftToThatCall` and
`answersThatAreTooLargeTogetherFailOnlyThoseThatDoNotFit`.

## On the way

Checking the same limits in the client would have written them twice, and missed the proxy. The first attempt at the 64 MiB case halved
after any whole 503, which would shrink batches to single calls in every outage.
