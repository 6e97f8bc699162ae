# Stores or logs that were missing on every node lost confirmed writes

**Found** as a known issue, which `MissingStoresTest` showed. Nodes that started without `stores` cleared their logs. Its siblings were found by reading: nodes that started without `log`
served their last checkpoints, and running nodes whose `stores` was renamed took that for damage, and cleared their logs too.

**Cause.** Each replica took itself for the one bad disk, and gave up what it had before it knew that a peer had more.

**Fix.** A replica that can tell that it has lost its store or its log answers no probe until its own restart guard is informed. Only then does it clear its log, and a damaged store no longer clears it either.
One such replica hears from sound peers and heals as before. Two wait for each other, in whatever order the folders return. The model has the rule as `LOSS`.

A lost log can't be told by a store with no term, since a restore and a split both leave one. So a log that is found with no segment gives each store's replica a special vote in term 0.
The first segment's opening records it, and the replica's first term replaces it. 0.2.0 reads it as a vote in a term that has no election.

A node also pins `log` and `stores`, as it does its [data folder](renamed-folder-erases-every-replica.md). It waits while one is away, and halts if another takes its place.

**Cost.** A shard with two lost stores or logs used to go on from the third, which may lack the last writes. It now waits for an operator.
Ten more `stat` calls a second, and two more open files.

**What remains.** A replica with no checkpoint and no log looks like an empty disk, and an older copy of a log looks like an old disk. Two later finds were [a kept log that filled the disk](damaged-store-pins-log.md) and [stores that go in turn](missing-stores-in-turn-clear-logs.md).

**What we rejected.** Refusing to start would keep one lost store from healing. Merely keeping the log lets the first node whose store returns win the election, though it may be the follower that lagged.

**Tests.** `MissingStoresTest` and `MovedFolderTest`.
