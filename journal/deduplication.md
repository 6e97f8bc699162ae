# De-duplication, order and fences

## Problem

Delivery repeats, yet a step must take effect once, events must keep their sender's order, and an undo may overtake its
own step. At peak there are 8.6 billion steps a day, so the records that ensure this must be freed. DTM and Seata free
them by age, which applies a late enough step afresh.

## Options

| option | state | why not |
| --- | --- | --- |
| A mark for each sending object | Grows with the number of objects. | Unbounded. |
| A key for each message, expired by age | Bounded. | Wrong after a long enough delay. |
| A watermark of ended sagas for each shard | Small, and no extra messages. | One stalled saga pins every later key. |
| A mark for each channel, and step keys freed by a message | Two lanes for each pair of shards, plus running steps. | One more message for each step. Chosen. |

## The scheme

**Parcels, not messages, are numbered.** A batch's messages for one channel are one frame, and one row or a part of [a sheet](relaying.md). A checkout sends
about 11 messages; a row each would have been 22 changes, about as many as the whole checkout has otherwise. The mark is
(parcels handled, bytes of the next), because one parcel of small events can write more state than a batch may hold.

**A step key is (the saga's random nonce, the branch).** The object records it with the message and the result, so an
undo carries only the key. An undo that finds no key writes one, which is the fence.

**Keys are freed by proof.** When a saga ends it sends a release for each step, on the ordinary lane. The step went
first on that lane, and the saga has had the answer to any undo. So when the release is handled, both have been, and
the marks reject every copy.

**Undos don't name their sender's last ordinary message,** as the first design had it. A saga's only ordinary messages
are its steps, and it undoes from the last back, on one lane. Each later step is therefore either undone or fenced
before an earlier one is touched, and there is nothing left to wait for.

**Steps never park.** Only events wait behind a failing event, in a queue for each (object, sender). That keeps the
release's proof simple: it never has to queue behind its step.

**The provider's key is the saga's hash, nonce and branch.** We first meant to use (shard, counter). That would repeat
after restoring a backup, and give a new saga an old charge.

A wrong guess: we thought that checking for the step's key would be nearly free. It is absent for every first
delivery, so it always fell through to RocksDB, and was 6% of a node's CPU. The leader now counts its keys by hash in a
small array, and asks only where the count is not zero.

## Surviving a split

A shard's id is the first hash of its range, and the lower half keeps it. No step key, provider key or journal pointer
holds a shard's id. Both halves start from the same rows. [Splitting](splitting.md) has the options and the argument.

- **The receiver splits.** Both halves inherit the marks, and each passes over the messages outside its range. The
  sender learns of it from a receipt, divides the channel, and only then takes the confirmation. Both channels go on
  from the same number, and share the unconfirmed parcels.
- **The sender splits.** The lower half keeps the channels and delivers what is on them. The upper half starts new ones,
  whose first parcel names how many of the parent's the receiver must have had. That keeps send order, and keeps each
  release behind its step.
- **Fences and step keys** start with the object's hash, and so go with their object.
