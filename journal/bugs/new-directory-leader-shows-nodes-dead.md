# `skald nodes` showed live nodes as dead

**Found by** an independent tester, just after a node had joined.

**Cause.** A node counted as alive only if it had reported to the directory's present leader. A join splits or moves the directory's shard, and its new leader has heard nobody. A hand-over did the same.

**Fix.** The list calls a node dead only once it is known to have been silent for 3.5 s. That counts from the leader's start, or from an earlier silence that is stored or that a shard's leader reports. Nodes that are joining, absent or removed must still report first. Orders still go only to nodes that have reported.

**Cost.** A dead node can show as alive for up to 3.5 s after a change of leader, until its silence is reported. `leads` and `load` are still 0 until a node's first report.

**Test.** `GrowthTest.aNewLeaderOfTheDirectoryShowsNoLiveNodeAsDead`.
