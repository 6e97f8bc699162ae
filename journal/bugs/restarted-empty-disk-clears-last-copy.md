# Restarting an empty disk ended the wait that protects the last copy

**Found by** an independent tester, on real nodes, in [an earlier fix](lost-store-beside-empty-disk.md). 0.4.0 loses the same writes with no restart.

**How it showed.** Every shard had been split. One node was down while deposits were confirmed. A second then started without its log, and the third with an empty disk, and they rightly waited. When the empty node was restarted, up to 12 of 12 wallets lost a deposit.
A node that had kept its `map`, but not its log or stores, needed no restart.

**Cause.** An empty replica of a split shard may merely have missed the split, and may then go by a rebuilding peer. We told a lost disk from that by the lack of a map at the start. But a waiting node saves a map. We had written that this can't be detected, though the node knew it and only had to write it down.

**Fix.** A folder that is opened without a log gets the file `refilling`, durably, before it gets a log or a map. The file goes when the node is whole. Until then none of its empty replicas goes by a rebuilding peer.

A flag in the map was the first idea. It could be written only at format 5, and an empty node can't count on learning the format while the directory waits. 0.4.0 ignores the new file, and one that it leaves behind only makes the next start strict.

The model had missed the bug because it held every empty replica to the strict rule, which the code did not. It now has the flag too.

**Cost.** Two syncs at a start without a log. After such a start, a replica that only missed a split also waits beside another node's lost files.

**Test.** `MissingStoresTest.norIfTheEmptyDiskHasAMapOfSplitShards`, `NodeStorageTest.aStartWithoutALogIsRememberedUntilTheNodeIsRefilled`, and the model's flaw `REFILL_NOT_SAVED`.
