# A replica fetched snapshots without end if the log turned over during each

**Found by** an independent tester, with a 100 MB shard, a slow network and a small `retainedLog`. The node never became healthy while the load lasted.

**Cause.** The log keeps what a peer wants only up to four times its allowance. If more was written during a transfer, the entries after the snapshot were gone when it was installed, and it all began again.

**Fix.** Once a follower begins a second snapshot without having been level, its leader's log keeps all that it wants, up to half of the disk's free room. That ends when it is level, falls silent, or has taken
nothing for a minute.

**Rejected.** Doing so from the first snapshot, which would loosen the log's bound for every rebuild. Slowing the writes, which would let one slow node hold back a healthy majority.

**Cost.** One snapshot is wasted, and the log can be much larger meanwhile. Erasure still trims the log on time, and a peer that is slower than the writes themselves still can't catch up.

**Test.** `CatchUpTest.aFollowerCatchesUpThoughTheLogTurnsOverDuringEachSnapshot` and `SharedLogTest.allThatAnOutrunPeerWantsIsKeptUntilItIsLevel`. The first at first wrote too little to
get past the leader's cache of 512 entries.
