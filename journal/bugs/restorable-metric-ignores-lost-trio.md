# Once a whole trio is dead, the archive's metric names seconds that can't be restored

**Found by** an independent tester (a model), from a lead of the console's trial.

**Harm.** The lowest `skald_archive_restorable_seconds` follows the present, though a restore can reach only the trio's death. The other shards go on acknowledging writes, and the restore that the runbook advises for a lost trio drops them all. The error grows for as long as the outage lasts.

**Promise.** `docs/backup.md`: the metric "gives the latest second that can be restored".

**Trigger.** All three replicas of a shard are down, and other nodes run.

**Seen** in 2 runs of 2, with six nodes. The metric was 1 s behind the present, and 19 and 20 s ahead of the last second that `restore --at` took. With two of the trio dead, it named a second that could be restored (one run). The check is `checks/finds/restorable-metric-ignores-lost-trio`.

**Cause** (read). `Backups.restorable` speaks only for the node's own shards, and gives the present if it has none. No live node speaks for a shard whose replicas are all down.

**Siblings** (read). `SkaldArchiveBehind` and the console's tile take the same minimum over the nodes that answer. `ArchiveQueue.restorable` leaves out a replica that lags, for its leader to speak for.

**Open.**
