# A shard that had lost a split fired its upper half's schedule again

**Found by** us, from a lead that [a tester's find](remade-split-drops-new-events.md) left.

**How it showed.** In the simulation, a shard split, and its upper half moved to other nodes and fired a schedule. `assume-lost` then took the lower half back to before the split. The schedule's event arrived a second time.

**Cause.** The shard held the whole range again, and ran its timers until its first tick made the split.

**Fix.** While it has a lost split to make, a shard runs no timer, deadline or parked event, and begins no outside call.

**What failed.** Our first test failed with the fix too: the directory had moved the upper half back onto the nodes that were then lost.

**Not covered.** A leader that learns of the lost split only later.

**Cost.** That work waits for the split.

**Test.** `LostPlacementTest.aShardThatHasLostASplitFiresNoScheduleOfItsLiveUpperHalf`.
