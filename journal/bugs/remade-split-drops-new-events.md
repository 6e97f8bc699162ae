# A split that was made again dropped new events

**Found by** an independent tester, on four real nodes, within an hour of [the fix that caused it](lost-split-keeps-shard-down.md). Of 60 events that were acknowledged
after `assume-lost`, about 30 never reached the upper half.

**Cause.** A receiver has one mark for each sender and lane, and both halves inherit it. That is sound because senders number the halves' parcels apart only after the split.
Here they had done so already. The whole shard took one of the lower half's parcels before its first tick, so the upper half began with that number, and took its own parcels for repeats.

**Fix.** A shard takes no parcel, even from itself, while it has a lost split to make again. The senders still have them.

**What failed.** Our first test passed without the fix: the gap is under one tick, and no repeat fell in it. The test now repeats a parcel every 5 ms.
`Stage.trap` also caught no frame of a later history.

**A split that is learnt of late.** If none of the told nodes knew of it, the leader took parcels first. So once any node has been given up, a parcel states where its range ends (`Addressee`),
and a shard whose own range goes further drops it. The shard does not split on that evidence alone: its upper half may be alive elsewhere, and only the map can say.

**Not covered.** A cluster that is still on format 4, whose parcels have no room for the end.

**Cost.** Those parcels wait for their next repeat, or until the shard hears of the split. After `assume-lost`, each parcel has four more bytes.

**Tests.** `LostPlacementTest.theUpperHalfOfARemadeSplitTakesEveryNewEvent` and `soDoesThatOfOneWhichItsShardLearnsOfLate`.
