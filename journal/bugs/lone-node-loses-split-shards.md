# A one-node cluster that lost its map never served the upper halves of split shards

**Found by** an independent tester, who restored a backup with a split shard with `--nodes 1`, and deleted `data/map`. The node failed `/health`, and did not answer for the upper half. No answer was wrong.

**Cause.** The configuration names only the founding shards. Their stores give their true ranges, which shows that other shards exist, but only a peer could say where those are, and there is none.

**Fix.** A node on its own opens every store on its disk that its map lacks, as if it were a founding shard. The store then gives its true range, as the others do, before it serves anything.

**On the way.** A shard's slot picks its loop, and a restore numbers the slots in order, so they can be worked out again. But if a store were missing too, later shards would be opened on one loop and then
recorded as belonging to another. A map now keeps the slot that it has for a shard.

**Cost.** A crash during a split [could stall the lower half](lone-node-split-never-ends.md), until that was mended too.

**Test.** `LoneNodeTest.everyShardIsServedAfterTheMapIsLost`, with five shards of which two were founded, and writes before and after each loss.
