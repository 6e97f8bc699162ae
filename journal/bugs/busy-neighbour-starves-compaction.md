# A busy neighbour starves compaction

**Found by** an independent tester (a model), on real nodes.

**Harm.** While another process keeps a host's cores busy, its shard took only 12 to 15% of writes, in 3 runs of 3. The leader was nearly idle, logged nothing, and kept the shard. On one node, 110 MB of live rows grew to 2.1 GB.

**Cause** (confirmed). `Priorities` runs compaction in `SCHED_IDLE`, where it got under 1% of the core. Moving those threads to the normal class cured it within 10 s.

**Open.** That class was [chosen to protect latency](../background-work.md), so a change must be timed there. The check is `checks/finds/busy-neighbour-starves-compaction`.
