# A split left a whole batch of calls without keys in doubt

## How it showed

An independent tester split a shard under batches of 1,000 calls to large objects. With every node up, thousands of calls got 503, and
without keys they could not be repeated safely.

## Cause

A leader that closed answered "unknown" for every group that had begun. But before a split, a move or a hand-over it commits all that it has
done, so it knows better.

## Fix

A group of calls that can't be repeated counts how many of its answers have committed. If all have when the leadership ends, for whatever
reason, it sends them, with 429 for the calls that never ran. Each such answer also asks for its commit, or a hand-over would drop the open
batch with it.

## Cost

Part of a long batch without keys may be committed a little sooner than before, in more entries.

## Test

`PlannedCloseTest`, for a split and a hand-over.

## On the way

Letting the group finish first would have let one slow handler hold up a split or a drain. The hand-over's test passed on the old code under
its first seed, and failed under the second, so it runs five.
