# A busy neighbour starves compaction

**Found by** an independent tester (a model), on real nodes.

**Harm.** While another process kept a host's cores busy, its shard took only 12 to 15% of writes, in 3 runs of 3. The leader was nearly idle, logged nothing, and kept the shard. On one node, 110 MB of live rows grew to 2.1 GB.

**Cause** (confirmed). `Priorities` ran compaction in `SCHED_IDLE`, where it got under 1% of the core. At 64 files each checkpoint waits for compaction, which freed the CPU only for the neighbour.

**Fix.** Compaction runs in `SCHED_BATCH`. That has a normal thread's weight, and only gives up the right to take a core as it wakes. `CompactionPace` still keeps it no faster than it needs to be.

| option | verdict |
| --- | --- |
| Stay idle, and rise to normal once a store is behind | A thread can't leave the idle class without a privilege that nodes don't have. |
| Let a store that is behind compact on its own thread | The starved compaction still holds its input files, and at times RocksDB's mutex. |
| A nice value | It is a floor, but a sixth of the loop's share at nice 8, and large values cost compaction as much as they cost the loop. [Nice 19 had bought no latency](../background-work.md). |

The idle class was [chosen](../background-work.md) because the kernel otherwise queued loops behind each other. Busy loops have since got [a core each](../a-core-for-each-loop.md).

**Cost.** One node on one core took 100 batches a second of twelve pages of 11 KB, and we switched the class every 3 s, fifteen times each way. The median wait went from 5.5 to 5.8 ms, and the p99 from 16.9 to 20.9 ms. Compaction took 3% of the core when idle and 5% as batch work, so some of that is work that the idle class had put off. The merge of 43 million objects was not timed again.

The node's other background work has a floor already: the optimising compiler and the training run at nice 8, and copies and old calls have [one in `Pace`](../yielding.md).

**Test.** `CompactionThreadsTest`, and `checks/finds/busy-neighbour-starves-compaction`.
