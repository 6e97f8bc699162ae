# A light load on three nodes

## The problem

At 500 checkouts a second, 0.5.0 took 5.4 CPU-ms for each, with a p50 of 8.9 ms and a p99 of 18. The targets were 2.5, 5 and 12.

A checkout crosses shards, so it waits for six commits in a row, and at this load nothing shares them. It made 143 system calls, 68 wake-ups, 41 rounds and 9 syncs. Turns were 7% of the CPU.
A bare commit in C, with one round trip and two syncs, took 0.26 to 0.31 CPU-ms, so six with their hops can hardly cost under 2.5. Each took 1.1 ms, most of it the disk's.

## What we tried

Three nodes shared one JVM and four cores of a crowded machine, with a real disk. Variants took turns, and each figure is the median of three periods of 2 s. These runs were not audited.
The middle column bounds what one thread for all of a node's loops could gain, since that would still have a connection for each loop.

| CPU-ms; p50, p99 in ms | three loops, nine shards | one loop, nine shards | one shard |
| --- | --- | --- | --- |
| With [riding housekeeping](housekeeping.md) | 4.06; 9.1, 19 | 3.36; 9.1, 21 | 1.90; 3.4, 7.3 |
| And no empty round after a commit | 3.93; 8.7, 19 | 3.42; 8.4, 17 | 1.81; 3.2, 7.2 |
| And a lazier second follower | 3.73; 9.4, 31 | 3.05; 8.4, 21 | 1.79; 3.3, 8.4 |
| And [syncing on the loop](spacing-commits.md#syncing-on-the-loop) | 3.93; 10.5, 20 | 2.48; 11.4, 28 | 1.70; 3.4, 9.3 |

**One thread saves CPU, but no time.** It meets the first target only by syncing on the loop, and then every shard waits for every sync. Sharing a thread would also need one `epoll` inside another, and a watchdog that knows
whose turn hung. We did not build it.

**The lazier follower hid slow hosts.** It was sent 32 entries or 100 ms at once, in place of 8 or 20, which saved a tenth of the writes. But a host that is short of CPU is found by how late it answers as a follower. With so little to do
it was not relieved within 5 s, and `SlowHostTest` failed, also with only the time raised. It is 3c691e3b, and f7e377ac takes it out.

## Founding with one shard

Only one shard meets the targets. So 276eff92 kept a cluster's only shard whole until it had run 8,000 turns a second for 5 s, and then split it into nine. Shards never merge, so a quicker trigger would let the first import end the gain for good.

These are single audited runs on three nodes of 4 cores. Another benchmark was using other cores of that machine, so both columns are worse than they would be alone.

| | nine shards | one, which splits under load |
| --- | --- | --- |
| 500 a second: CPU-ms; p50, p99 in ms | 6.8; 11.9, 39 | **2.3; 3.8, 10.4** |
| 10,000 a second, tripled after 25 s: the p99 during that surge | 195 ms | 11 s |
| A new cluster that gets 25,000 a second at once: checkouts that finished, of 45 s | 100% | 75% |
| When its p99 came under 100 ms | after 10 s | not within 45 s |

Eight splits are needed, a node takes part in two at once, and each pauses its shard and waits for a checkpoint and for outside calls. Halving also gives seven eighths and two sixteenths, and not nine ninths.

**So the default stays at a shard for each loop, and misses all three targets.** A surge that waits for 11 s is worse than a wait of 9 ms. The next commit, 17218200, takes the rule out. Someone who knows that the load will stay light can
found with `--shards 1`, and raise `shardsPerNode` ahead of any growth.

What remains saved 4% against the build before this work, in five alternating periods: 3.91 CPU-ms against 4.09, and 5,650 rounds a second against 6,780. The waits did not change.

To have both, shards must be able to merge, and to split many ways in one step.

## The inode, one core, and the floor

After each sync the log looked at its file, to see that it still had its name. From Linux 6.13, a file whose times have been read gets a fresh time at its next write. On a file system without a journal, every sync then wrote the inode too.
In C, a write and a sync took 218 to 276 µs and 57 to 66 µs of CPU. With the look they took 338 to 361, and 91 to 101. `NamedFile` now looks at the folder, and at the file only if that has changed.

Variants then took turns of 3.5 s on a quiet machine, with three nodes of 4 cores. These runs were not audited. *Warm* nodes had first taken 10,000 to 15,000 a second.

| CPU-ms; p50, p99 in ms, at 500 a second | 25 to 65 s after the first load | warm |
| --- | --- | --- |
| Looking at the file | 5.0; 8.6, 20 | |
| **Looking at the folder** | 4.8; 7.0, 13 | 4.1; 6.3, 11 |
| And loops sync the log themselves | 4.5; 7.7, 17 | 3.7; 6.0, 11 |
| And instead, loops and the log's writer share one core | 3.8; 7.7, 14 | 3.5; 6.4, 12 |
| Both | 3.8; 7.4, 15 | 3.2; 6.2, 12 |
| One loop for nine shards | | 3.5; 6.8, 14 |
| One loop, which also syncs | | 3.1; 7.2, 14 |

**So one thread for a quiet node can't reach 2.5 ms or 5 ms.** The last row is that design with none of its costs, and with warm code. A checkout still makes 5.8 commits of 0.7 ms, one after another, with 36 rounds and 18 writes to peers.
They are seldom under way together, so one write and one sync for all shards has nothing to merge.

We kept neither variant. A second run of syncing on the loop saved 3%, and added 0.4 ms to the median. One core is two thirds full at this rate, so it would help only between about 100 and 700 checkouts a second, and hold up the start of every surge.

A leader's loop is also woken for its own sync, though it can do nothing until a follower has answered. That is a sixth of the rounds. We did not build it, since the time for which a sync is awaited also tells whether a disk is slow.
