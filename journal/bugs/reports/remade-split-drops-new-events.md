# A split that is made again after `assume-lost` drops new events

Found by an independent tester, on four real nodes.

**Harm.** Of 60 events that were acknowledged **after** `assume-lost`, on a steady cluster, the first 29 to 32 never reached the upper half, and the rest did. Nothing was logged or listed for them.
The shard's `lost-writes` entry still said that its search had not ended, over 30 s later.
In a run with checkouts and nested splits, 8 of 80 new ones did not end in 8 s, and a node kept logging `Dropped a frame from node 3: needed 101 bytes, but 50 are left`.

**Promise.** [Histories](../../../docs/restore.md#a-node-that-will-never-return): "Messages that it sends and receives from now on are delivered once, as ever."

**Trigger.** A shard loses its split. A shard that lost nothing has sent more parcels to the lower half than to the upper, and has one waiting for the lower half when the command runs.
It passes with no split, and also with the split but no waiting parcel.

**Cause**, by reading. Senders number the two halves' channels separately since the split, but a receiver has one mark for each source and lane. The leader of the whole shard takes parcels until
`Splitter.tick` closes it. `Inbox.align` moves that mark on to the lower channel's number, and the upper half then inherits it. So it takes its own channel's parcels for repeats, up to that number.
An inherited `handledBytes` would explain the dropped frames. A leader whose `LostChanges.includeSplit()` should take no parcel.

It is new since 0.4.0, where the upper half stayed down instead.
