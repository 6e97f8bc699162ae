# The metric of erasure passed deletions that reached a replica late

**Found by** an independent tester, twice. A node that was cut off kept five deleted states while `skald_erased_before_seconds` ran 8 s past them. The last live node kept purged inputs, 13 s past.
We had listed the third case ourselves: a message that removes an index entry or a split's copy [counted only from its arrival](steady-deletions-hold-erasure-metric.md).

**Cause.** The eraser dated a deletion by when it reached the node's own log. And the records of an ended saga stay until a leader logs an image.

**Fix.** A replica tells its store the time of any deletion that it carries out late, or may yet have to. The metric stays there until the node has erased all that came before that report (`LateRemovals`).

- From format 5 a message that removes data carries the time of its deletion, through every shard that passes it on. The receiver's batch carries the earliest, so followers learn it too.
- A replica that hears no leader, lags or was paused reports when it was last level (`MissedDeletions`).
- So does one with records since its last image, from the first of them.

**Set aside.** Any fixed allowance, or a longer hold on the sender alone, is still early once the receiver's erasure is slow, and lags on every sound cluster. A row on the receiver is seen only after a checkpoint, when the sender may have let go.

**What it left.** [Deletions that have no date](undated-deletions-reported-erased.md).

**Cost.** Six bytes for each such message and batch. While sagas run, the metric is up to 4 s lower. A node's value can fall, and a shard with no leader raises the alert after `eraseWithin`.

**Tests.** `LateRemovalsTest`, two in `ErasureTest`, and the checks `cut-off-node-reports-erasure` and `purged-input-outlives-erasure-metric`.
