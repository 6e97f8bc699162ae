# A repeated key let one of the Java client's calls overtake another

## How it showed

An independent tester queued for one object a call that got 400, a sound call Y, a call under a key that the object already knew, and a
sound call Z. Z took effect before Y, with no fault.

## Cause

Y named the failed call and got 412, which held nothing back. The known key got its remembered answer, and satisfied Z's `after`. The client
relies on the node for the order within a batch, and the node's rule had the gap of
[batch-reordered-after-412](batch-reordered-after-412.md).

## Fix

The same fix: Y's failure now holds back the rest of the batch.

## Test

`LateRequestsTest.aKeyedCallThatARepeatCouldGetThroughHoldsBackTheRestOfItsBatch`.

## On the way

The client could also end its batch at each caller's own key, to be safe with nodes of 0.2.0. That would send such calls one to a round trip
for good, so it was not done: upgrade the nodes.
