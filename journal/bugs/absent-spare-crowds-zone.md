# Growth beside a restarting spare puts a majority in one zone

**Found by** an independent tester, who tried the fix of [growth-loses-zone-tolerance](growth-loses-zone-tolerance.md).

**Harm.** A shard that bore the loss of any zone is moved to a layout that does not. The zone's loss then stops it, though its three original copies would have served.

**Promise.** "No zone holds enough of a shard's copies to stop it, if any layout avoids that" (placement.md). The journal adds that no step exposes a shard that was safe.

**Trigger.** Six nodes in zones a, b, c, a, b, a, and a shard on the first three. The spare in b is down for some seconds, far less than `rebuildAfter`, when the operator runs `skald replicas 5`. Then zone a is lost.

**Seen.** In 2 of 2 runs the shard grew to a, a, a, b, c. Fifteen seconds after a's loss a write got 429, with the spare started again. With the spare up throughout, the shard served. 0.6.0 fails alike (one run).

**Cause** (read). `Plan.grow` chooses among the nodes that are live just now, and only prefers the least clashes. It never compares the result with `Zones.leastExcess`, which still counts the absent node, or with the shard's present excess. Nothing is urgent about growth, so it could wait.

**Siblings** (only the last was run).

- `grow` ranks `unproven` before clashes, so a live spare that rests or was passed over should do the same.
- `replace` also takes any live node for a sound one that is being drained. With three copies in three zones of two nodes, draining one node of b while the other was down for seconds moved the shard from a, b, c to a, a, c (one run).

**Script.** `checks/finds/absent-spare-crowds-zone`.

**Fix.** One rule, `ClusterState.exposes`: a move may not raise a shard's excess above the least that the members allow, and a silent node is a member until it is dead. Growth and the replacement of a working copy obey it, and so wait. A missing copy is still rebuilt wherever it can be.
Growth ranks zones before a node's record. A shard that shrinks keeps a draining member whose zone it needs, and then replaces it. A drain that waits says why in `skald nodes`.

**Cost.** Growth or a drain may wait up to `rebuildAfter` for a silent node. If the zone's only spare can take no copy, they wait until it is mended or drained too.

**Tests.** `ZoneSafetyTest.itHoldsWhileNodesAreSilentOrPassedOver` (a property, with up to three changes at once), `growthWaitsForASpareWhoseZoneItNeeds` and `aDrainWaitsForSuchASpareUntilItIsDead`.
