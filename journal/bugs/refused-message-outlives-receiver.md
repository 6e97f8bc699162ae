# A refused message outlived its deleted receiver

## How it showed

It was found while writing [the third example](../third-example.md), and the page on erasure was then changed to exclude it. A deleted
customer's address could stay on disk for ever, in a message that the customer had refused.

## Cause

Deleting an object and purging a saga did not touch refused messages, because each may be the only record of money that its sender gave up.

## Fix

The message, its listed body and its reason are erased in the background, and the entry stays, with the sender, the handler and the time.
Dropping the entry too would let money vanish unseen. A message that comes just after the deletion must be spared, since a payment to a
closed account is the usual case, so the deletion notes the next id.

It takes format 3: the queue is a new table, and 0.2.0 would stop on an entry without its message. What a receiver that was deleted before
then had refused stays until it is dismissed.

## Cost

One look-up at each deletion. An erased message can't be retried, and its amount is lost once the sender's journal expires.

## Test

`RefusedOrderTest.deletingTheReceiverErasesThoseFromBeforeAndSparesThoseAfter`.
