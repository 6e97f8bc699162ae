# Messages that stay on a shard

## The problem

A checkout was eight commits in a row, and between machines each took 7 ms. Two of the eight took the last step to the
order and its reply back to the saga, although both have the checkout's id as their key. They lay on different shards
only because the hash took in the type. Even a message to the sender's own shard waited for a commit, went round the
loop, and waited for another.

## Options

1. **Let a plan name its saga's shard.** One more thing for users to get right, and clients could not route by the id.
2. **Hash the key alone, and run a local message at once from a queue in memory.** A full batch must spill that queue into
   the channel, and order then forces later messages after it. Under steady load the channel never empties again, so the
   short cut would switch itself off just when it was wanted. Seen on paper, and not built.
3. **Hash the key alone, and let the channel to the shard itself skip the wait.** Chosen. Its parcels, marks and receipts
   are the ordinary ones, so splits and order need no new rule. The effects can't commit without the parcel, since both
   are in one log. A parcel made and confirmed in one batch is never written at all, and nor is a step's key.

A checkout is now six commits. An object that sends to itself for ever used to be held to one turn a commit; it is now
held to 64.

The price: one key that is busy in several types loads one shard. A journal's cursor was checked against its owner's
hash, which no longer tells a saga from its order, so entries carry a checksum of the whole address.

## How it is checked

The seeds' relays send themselves chains of up to 400 events, so that own parcels outlast a batch and a leader. The planted bug
`own-parcel-left-open` fails at seed 1. A new shard whose own messages overtake those that its parent still holds got through
5,000 seeds, since it needs a chain in progress at the very split. `SplitTest` scripts that case, and fails at once without the rule.

## What it gave

Less than we expected, at first: `--find-max` stayed at 31,612 a second (28,989, 31,612 and 31,612 before; 26,583, 31,612
and 31,612 after). At 36,000 a second, the p99 fell from 195, 295 and 305 ms to 106, 301 and 127. Every search failed at
the same moment rather than the same rate, which is how we found [compaction](background-work.md).
