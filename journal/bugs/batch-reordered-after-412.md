# A batch's calls took effect out of order, and both got 200

## How it showed

An independent tester sent `[A after X, B]` to one object just ahead of X, and killed the leader before it answered. The object handled B,
X, A.

## Cause

In the first copy A got 412, which is not stored, and B ran. The gateway repeated the group, A now passed, and B got its remembered answer.
`RequestQueue.run` held later calls back only in a copy that was marked as a repeat, but nobody knows whether a first copy will be repeated.

## Fix

Any failure of a call with a key that does not settle it holds back the batch's later calls to that object, in every copy. `[412, 200]` is
now `[412, 429]`. A call without a key is never repeated, so its 400 or 404 still holds nothing back.

## Cost

After a keyed call's 400, 404 or 412, the later calls to that object must be sent again. The Java client does so at once.

## Test

`LateRequestsTest`: `aBatchWhoseAnswerIsLostKeepsItsOrderThoughItsFirstCallCameTooSoon`, which gave the order 3, 1, 2, and
`aKeyedCallThatARepeatCouldGetThroughHoldsBackTheRestOfItsBatch`.

## On the way

The mark of a repeat in a request's frame now has no use at the leader. It stays, because leaders of 0.2.0 rely on it during a roll.
