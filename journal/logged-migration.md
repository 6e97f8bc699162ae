# Migrating through the log

**The problem.** 0.3.0 could run beside 0.2.0, and paid with 52 gates in 37 files, each of which chose between two behaviours. Several bugs lived only in the older one. The next engine can't write the old rows
at all, and some of 0.4.0's rules need every old row visited: each stored saga must keep its id for ever. So going to format 4 takes one stop, and something must convert the data.

| option | why not |
| --- | --- |
| Each replica converts its store as it opens it. | Replicas stop at different places in the log, and some entries in their tails never commit. Each would convert a different state. A secret that one makes up would differ too. |
| Convert each row when it is next read. | Right for values, of which there are millions. But a saga that nobody reads expires, and its id with it. Every reader would also have to know both forms for ever. |
| The leader converts in the background while it serves. | Every part of the leader must then cope with a half-converted shard, and so must splits and backups. |
| **The leader converts before it serves.** | Chosen. It lengthens a stop that is needed anyway. |

A leader is elected on the old log, and Raft commits its tail. `Proposer` then proposes `Migration`'s batches in place of starting a `Leader`, so no split, move or cut can come between. Each batch saves the step and the key that it
has reached. A follower, or a node that was down, needs no code at all.

**How a shard knows.** We first meant to write a marker row. But a replica must hold back expiry until the migration is over, and would have had to look the row up at every tick, since a snapshot can bring an unmigrated state at any time.
Every batch already begins with a format's number, which is saved with each checkpoint. So the migration's batches bear 3, and its last bears 4. A restore changes rows outside any leader, and now leaves that number alone.

**The agreement is void across the stop.** It lists what every node's build has, and a node that stays down would have kept its old list there. Builds of 0.2.0 list no undos, so every saga would have waited for that node.
A build whose format can't run any more no longer counts.

**Tests.** `MigrationTest` loses every batch once. `ReleasedClusterTest` opens three disks that 0.3.0 left, one of them behind, and a backup. An independent tester upgraded real clusters of all three releases under kills and amid splits,
with up to 15,000 sagas, and lost nothing. Nobody has timed a large one.

**Not done.** The readers of old running rows are still beside the new ones, where they infer fields from the bytes left. They can move once the migration rewrites those rows, which [the next engine](transition-log.md) needs anyway.
