# One spare's full disk keeps a shard at three copies

**Found by** an independent tester, who tried the fix of [growth-loses-zone-tolerance](growth-loses-zone-tolerance.md). It is a regression from 0.6.0.

**Harm.** `skald replicas 5` does not end, though two sound spares stand empty. The shard keeps three copies, a sound node is sent a useless copy every minute, and `skald nodes` passes that node over too.

**Promise.** `skald replicas` changes a running cluster to five copies (placement.md), and a node that fails to take a copy is passed over for another.

**Trigger.** Six nodes, one shard on n1 to n3, and a disk on n4 that is too small for it. Then `skald replicas 5`.

**Seen.** In 2 of 2 runs, of 90 s and 120 s, the order for n4 and n5 was given up after about 30 s, and given again 30 s later. n6 was never tried.
0.6.0 passed over n4 and had five copies within 38 s (one run). With room on n4, this build takes 4 s.

**Cause** (read, and it fits the orders seen). An order now has two newcomers, and `Directory.giveUp` blames both. `Plan.takersOf` then leaves one node, and `grow` does nothing unless it has two.
`StuckOrders` forgets both after 30 s, and the planner makes the same choice again.

**Siblings** (only the last was run).

- A newcomer whose peer port is closed to the leader should do the same.
- With more spares the shard may grow, but the sound newcomer still counts as unproven. `grow` and `replace` rank that before zones.
- `Rebalancer.towards` orders two newcomers whatever the format, and a leader of 0.6.0 ignores such an order. With three of six nodes rolled, `replicas 5` was accepted. In the next 60 s the three shards on the old nodes did not grow, and all three sound new nodes were passed over (one run).

**Script.** `checks/finds/full-newcomer-blocks-growth`.

**Fix.** A leader's report now ends with its learners, and how long each has been idle. When an order is given up, an idle node clears the others, so only the newcomer that got nowhere is passed over. If none is idle, all are, as before.
Until the cluster writes format 7, the directory orders one newcomer at a time, which a leader of 0.6.0 takes. The leader's own guard stays, since a shard may learn of the format after the directory.

**Cost.** A few bytes a heartbeat during a move. Growth in mid-roll passes through four copies, as it did in 0.6.0.

**Not chosen.** Trying each pair in turn needs no report, but costs 15 s or more a pair, and still blames sound nodes.

**Tests.** `ZonesTest.aNewcomerThatCanTakeNoCopyIsPassedOverAlone` (a full disk, and a closed port) and `ZoneSafetyTest.aLeaderThatMayBeOfAnOlderReleaseIsGivenOneNewcomerAtATime`.
