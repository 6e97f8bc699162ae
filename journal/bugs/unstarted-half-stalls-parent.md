# A split's lower half stalled while the upper couldn't start

`UnstartedHalfTest` showed it, by dropping the frames of the upper half's group.

**Cause.** Until the upper half had committed an entry, the lower half took no checkpoint, so its changes stayed in memory up to their bound. Its entries also held back its node's log.
The hold had two purposes: a restart must replay the split until this node has its copy, and no replica may skip the split by a snapshot while there may be only one copy.

**Fix.** Each purpose now has its own rule. Checkpoints wait only for this node's copy. Snapshots, moves and splits wait until the upper half has committed an entry. A restart no longer replays the split,
so the split entry writes a row, `UpperHalf`, which the leader deletes once it has seen that commit. In the model, `SPLIT_SKIPPED` loses the upper half's rows if snapshots do not wait.

**What we rejected.** Snapshots that carry the upper half would be up to twice as large, and would have to install two stores on two loops as one step. A row that is never deleted needs no batch,
but a replica's later trouble with the upper half would then stop its snapshots of the lower, for as long as the shard lives.

**Cost.** While the upper half can't start, a replica of the lower that needs a snapshot waits.

**Tests.** `UnstartedHalfTest`, and `SplitTest`'s `noStoreGoesPastASplitUntilItHasBeenCopied` and `noSnapshotSkipsASplitUntilTheNewShardHasCommitted`.
