# A node with an old disk ignored its only live peer, and the whole cluster stayed down

**Found** by an independent tester, on bbc3b1e5. n1 had been replaced by n4. With n2 down, n3 started from a copy of its folder that was older than n4. No shard served, and n3's log advised deleting
n4's folder, which had the only live copy of the latest writes.

**Cause.** [`Strangers`](node-of-later-history-overwrites-copy.md) believed an unknown node only if most of its directory was on unknown nodes, since a known one would otherwise tell. Here the known ones were n3 itself
and a node that was down. The warning took every stranger for a leftover.

**Fix.** A node also believes a stranger once it has heard from neither the directory nor any known peer for 30 s. That alone would let a leftover node take over the last running founder of a copy that was put back.
So a stranger that the directory has not listed in ten answers since its first call is never believed by that process. Only then does the log call it a leftover, and it no longer advises deleting anything.

**Cost.** In this case the shards wait 30 s longer than they would without `Strangers`.

**What remains.** A founder of a copy that starts alone, beside a running leftover, believes it after 30 s. It sees exactly what n3 saw, so no rule can serve the one and refuse the other.
For the same reason the wait was not shortened: nodes that are started together must have time to find each other.

**Test.** `StrangersTest.anOldDiskRejoinsItsOnlyLivePeerThoughThatWasAddedSince`. The test of the copy now also takes two founders down for a minute, which failed before with three added nodes.
`itDoesSoAtOnce` shows the wait, and is expected to fail.

**On the way.** The new test still failed after the fix. A leaderless peer says where the directory is only in its connection's greeting, which the simulated network lacks, so the test delivers it.
