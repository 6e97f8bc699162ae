# A leader that had lost its disk went back to format 2

**Found by** us. An unrelated change shifted the faults of seed 1 in `SagasAcrossBuildsTest`, and a handler's signal was listed as refused while its callback heard nothing. We first suspected the new encoding of callbacks.
A probe showed the same shard at format 3, and a second later at format 2.

**Cause.** A leader took the format from its node's copy of the agreement. A node whose disk was emptied has none until the directory answers, and it can lead a shard before that. So can every node of a restored cluster.
Meanwhile the shard did without whatever needs format 3, such as keeping a signal that must wait, or a callback's cause.

**Fix.** `Rows.format` is the higher of the agreement's and that of the shard's last batch. A committed batch of format 3 proves that the cluster had agreed on it.

**Cost.** None that we know of.

**What is left.** A shard that has committed nothing since the cluster agreed is still at format 2 under such a leader.

**Test.** `RowsTest.aLeaderThatHasNotHeard*`. The failure that we saw was that of `SagasAcrossBuildsTest.aSignalOfAnotherType*`.
