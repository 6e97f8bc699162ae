# Erasure deleted the entries after every snapshot

**Found by** an independent tester. With `eraseWithin = "4s"` and a shard of 400 MB, a node that had been stopped for 5 s fetched 18 snapshots, and was still not steady.

**Cause.** [The fix for outrun peers](writes-outrun-snapshots.md) left erasure out on purpose.

**Fix.** Erasure too keeps what a peer wants once that has begun a second snapshot, up to half of the disk's room. The two promises conflict here, and a third copy matters more. The delay is seen: the node logs that erasure is behind,
and `skald_erased_before_seconds` stands still. The snapshot's own files kept the same data on that disk anyway.

**Cost.** One snapshot is still wasted, and erasure on the leader's node is late by as long as the second takes.

**Test.** `SharedLogTest.erasureWaitsForAnOutrunPeerAndNoLonger`.
