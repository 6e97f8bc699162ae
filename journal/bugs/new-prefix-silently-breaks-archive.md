# A new prefix broke the archive in silence

**Found by** an independent tester. After `backup.to` was changed and the nodes were restarted in turn, a restore had none of 240 later deposits, while the metric showed a lag of 2 s.

**Cause.** The row that says how far a shard is archived named no place. The new prefix got its first backup while some leaders still shipped to the old one, and their successors went on from that row as if the chain were whole.

**Fix.** The row has a hash of the endpoint, bucket and prefix. A leader that ships elsewhere goes on, but claims nothing until a later backup, as after a restart of the whole shard. A row of 0.6.0 names no place,
so each shard asks for a backup once the cluster writes format 7. That mends a chain which the bug has already broken. A node whose destination is not that of the directory's leader logs so, and its shards hold the metric back.

An id stored under the prefix would let nodes use different endpoints for one store. But a copied bucket would keep its id while lacking the last objects, which is this bug again.

**Cost.** One more backup after the upgrade, and after any change of endpoint.

**Tests.** `ArchiveTest#aChainThatHasGoneElsewhereClaimsNoMoreUntilANewBase`, `ScheduleTest`, and `checks/finds/new-prefix-silently-breaks-archive`.
