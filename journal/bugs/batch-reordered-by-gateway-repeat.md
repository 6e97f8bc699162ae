# The gateway's own repeat reordered a batch

## How it showed

An independent tester pipelined batches with `after` only on each one's first call. With the leader killed at the right moment, `[B, C]` got
`[200, 200]`, and the object handled C before B.

## Cause

The same as in [batch-reordered-after-412](batch-reordered-after-412.md), which another tester found separately.

## Fix

See there.

## Test

`LateRequestsTest`: `aBatchWhoseAnswerIsLostKeepsItsOrderThoughItsFirstCallCameTooSoon`, which gave the order 3, 1, 2, and
`aKeyedCallThatARepeatCouldGetThroughHoldsBackTheRestOfItsBatch`.
