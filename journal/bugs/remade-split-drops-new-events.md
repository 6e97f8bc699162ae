# A split that was made again dropped new events

**Found by** an independent tester, on four real nodes, within an hour of [the fix that caused it](lost-split-keeps-shard-down.md). Of 60 events that were acknowledged
after `assume-lost`, about 30 never reached the upper half.

**Cause.** A receiver has one mark for each sender and lane, and both halves inherit it. That is sound because senders number the halves' parcels apart only after the split.
Here they had done so already. The whole shard took one of the lower half's parcels before its first tick, so the upper half began with that number, and took its own parcels for repeats.

**Fix.** A shard takes no parcel, even from itself, while it has a lost split to make again. The senders still have them.

**What failed.** Our first test passed without the fix: the gap is under one tick, and no repeat fell in it. The test now repeats a parcel every 5 ms.
`Stage.trap` also caught no frame of a later history.

**Not covered.** A leader that learns of the lost split only after it has taken parcels. From format 5 on, that needs a split that none of the told nodes knew.
The leader could tell if a parcel named the end of the range that it is for, as it does the start. We have not tried that.

**Cost.** Those parcels wait for their next repeat.

**Test.** `LostPlacementTest.theUpperHalfOfARemadeSplitTakesEveryNewEvent`.
