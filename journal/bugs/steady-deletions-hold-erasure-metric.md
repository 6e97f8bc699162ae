# The metric of erasure was too low under steady deletions, and too high behind messages

**Found by** an independent tester: under 400 deletions a second `skald_erased_before_seconds` fell 19 s behind, with `eraseWithin` at 4 s. After a restart during a backlog it was 0, which raises no alert.
We had listed the third fault ourselves: it ignored the messages that remove index entries and a split's copies.

**Cause.** [The earlier fix](erasure-ignores-queued-removals.md) asked only whether a store's three queues were empty.

**Fix.** `PendingRemovals` follows each queued row, and each unconfirmed parcel that removes something, from pass to pass. It dates each by the pass that first finds it. One from before a restart raises the alert when a second pass finds it.
Parcels are read from the sender's store, so all its replicas hold their metrics, with or without a leader. A late parcel counts for up to two more passes, in which its receiver erases.

**What we set aside.** A time in each row and message would change the format, and would not date what 0.4.0 has queued. Watching only a queue's first row fails because rows sort by address, so a late one can starve.

**What it does not say.** A node can't know of a message that has yet to reach it. So only the cluster's lowest metric covers messages, and one that no two passes have seen counts from its arrival. That is within half of `eraseWithin`, which leaves the receiver the other half.

**Cost.** Each pass reads the unconfirmed parcels, on the eraser's thread. Beyond 20,000 pieces of a kind, all count as old as the overflow.

**Tests.** Three in `ErasureTest`, whose eight cases failed before. The checks `steady-deletions-hold-erasure-metric`, which now lags by 3 s, and `index-entry-outlives-erasure-metric`.
