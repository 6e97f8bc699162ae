# Backups in object storage

## Problem

`skald backup` read every shard through one machine into a folder, unencrypted, and only when something outside ran it. Nothing told an operator
that backups had stopped. `restore` wrote every node's data on one machine too.

The options below were compared by argument. Only the chosen ones were built.

## Who does the work

| Option | Outcome |
| --- | --- |
| The command coordinates, and cron or a CronJob runs it | Needs the cluster's folder, with its authority's key, wherever the job runs. No node knows the last backup's age. |
| A schedule in the directory's rows | The rows would say that a backup exists after someone had emptied the bucket. |
| The directory's leader coordinates, and reads the last backup's time from the bucket | Chosen. It stores nothing, and the core did not change. |
| A restored node downloads when it first starts | It can't tell a first start from the loss of every disk, and would then go back to the backup unasked. So `restore-node` is a command. |

A node can't see the command's lock on an upgrade's trial. Refusing to back up during an upgrade would leave a stuck upgrade with no backups,
so such a backup leaves out the code instead.

Folders and buckets share the lists, the choice of what to prune, the paced reading, the attempts and the restore. A folder's copier stays apart,
because it opens each copy with RocksDB. Doing that in a bucket would download everything at every backup, so there shared files are only checked to exist.

## Pruning with no lock

A folder has a file lock. In a bucket, a paused coordinator can wake up and delete a file that the next has just chosen to share.

| Option | Outcome |
| --- | --- |
| A lock object that expires, or a grace period for unlisted files | A clock would decide ownership. |
| Conditional writes | They guard one object, and not a delete that is already under way. |
| Fence by the cuts' numbers, which the cluster orders anyway | Chosen. `BackupBucket` states the rules. |

`BackupBucketTest` pauses two backups at every pair of their steps. Its first version still passed with two of four guards removed. One of those needed a late list
with a wrong clock, written but not yet withdrawn. The other only matters to two coordinators that share a cut. All four are now caught.

We expected one of two overlapping attempts always to succeed. Both can fail, when the first withdraws a list that the second is about to read. The next attempt succeeds.

That left a gap. A coordinator could pause after its first check for the whole of another backup, write a list that named deleted files, and die before it withdrew that.
No check can close this while a write is what commits a backup. So a delete commits it: the list is written under a mark in `pending/`, which goes once the second check has passed.
A late delete brings nothing back. The test now looks at the bucket after each step of the paused coordinator. Hiding every list that lacks a file was rejected,
because `restore` would then silently go back past a damaged backup.

## Libraries

The AWS SDK has its plain `HttpURLConnection` transport, so it brings no second Netty. The endpoint and the credentials are always given, so it looks nothing up.
Tink's streaming cipher detects truncation and swapped objects. It throws the same exception for wrong bytes as a broken download does, and a list that only
seemed damaged could lose its files. So the download's errors and length are tracked apart, and a list that can't be decrypted keeps every file.

They are 37 jars and 14 MB. A starting node loads none of their classes. With no start-up cache, one node was healthy after 2.0 to 3.0 s with them on its class path, and 2.2 to 3.1 s without, in five runs each.

## Checked

Three nodes with 110,000 objects ran checkouts, and the coordinator was killed 10 s into a backup at 1 MB/s. The bucket had no list then. The same command ended well
through the next leader, which uploaded 22.0 of 30.8 MB. The cluster's folder was then deleted, and four nodes each downloaded their own shards. Every total of the idle objects was as before.
The busy ones had 4,904 items reserved and 4,904 cents spent, at a cent each.

## Cost

Encrypting and uploading 210 MB took 3.2 to 5.5 CPU-ms a MB on the uploading thread, over HTTP and HTTPS alike. Loading the client took 0.4 to 0.8 s once.

The outside driver ran the standard mix at 500 a second for 30 s. Three nodes with three shards, the driver and SeaweedFS all shared three cores, of which the nodes used 1.6 to 2 with no backup.
The machine's load average was 23 to 79 on 32 cores. Each backup went to a new prefix, so it copied all 20 to 37 MB, and the next began 5 s later. Runs with and without alternated. No audit found a broken promise.

| Backups | p99 of each run (ms) |
| --- | --- |
| None | 47, 72, 53, 72, 134, 54 |
| At 50 MB/s | 270, 203, 67, 186, 1,105 (the driver was saturated) |
| At 2 MB/s | 124, 71 |

So on crowded cores a backup misses the target of 100 ms, and a lower rate helps. These runs can't show what happens when each node has its own cores and the store is elsewhere,
nor during a copy that lasts for minutes. They don't separate the upload from the cut's checkpoint, the compiler or the store's own work.

At 50 MB/s, the cut paused the shards for at most 7 to 90 ms, with a median of 35, in 36 backups. Each cluster's first, taken as its nodes were starting, took 102 to 485 ms.

### The pace is not the main cause

We meant to lower the default rate, and measured again with the store on a fourth core. The machine's load was 29 to 70, and builds overlapped some runs.

| Backups | p99 of each run (ms) |
| --- | --- |
| None | 48, 50 |
| Full ones, 5 s apart, at 50 MB/s | 76, 2,415 |
| The same at 10 MB/s | 108, 77, 97 |
| Of 3 to 4 MB each, 5 s apart, at 50 MB/s | 96 |
| Only the nodes' first, at 50 MB/s | 99, 110 |
| Only the nodes' first, at 10 MB/s | 205, 113 |

A fifth of the rate did not make it safe, so the default stays. One first backup did about as much harm as several later ones, and took 4.4 to 4.7 s at 50 MB/s, against 1.8 to 3.2 s.
The suspect is that all three nodes load the client at once, unpaced, on cores that they share. That is not proved. The next thing to try is to load it before the node serves, when `[backup]` is set.
With no backup, the loops took 1.1 to 1.2 cores, the log's writers 0.3 and the optimising compiler up to 0.4.

### Giving way

An upload now rests ten times as long as each read took. A read goes through the shard's loop and the store's reader, so it sees a busy loop, CPU or disk, and costs a checkout nothing.
We built neither a low priority, which [bought compaction nothing](background-work.md), nor the idle class, in which a Java thread can hold up a safepoint.

These are from `checks/scale/backup/run` at 500 checkouts a second, with full backups of 64 to 88 MB, in the order run. The load average was 77 to 103 on 32 cores.

| Uploads | p99 in each calm (ms) | p99 in each backup (ms) | The cut's pause (ms) |
| --- | --- | --- | --- |
| Rest | 244, 110, 205 | 325, 646, 316 | 79, 29, 28 |
| Don't rest | 359, 93, 132 | 660, 290, 192 | 45, 34, 52 |
| Rest | 356, 161, 112, 148 | 233, 99, 172, 356 | 53, 32, 14, 65 |
| Don't rest; the nodes got a third of a core | 73,279 | 64,001 | 282 |

So the noise hides any gain, and these runs don't show that resting helps. The CPU was steadier. After a node's first backup, the uploading thread took 7 to 13 ms a MB, and the store's reader about 1.
The first took 20 to 47 ms a MB. The quick compiler took 1.2 to 2.9 s over the three nodes in the first, and 0.4 to 0.7 s in most later ones.

One run on a quiet machine, with resting, had three nodes of four cores at 25,000 a second. In 5 calm seconds they used 7.6 cores, with a p50 of 24 ms and a p99 of 58. Their first backup copied 451 MB in 17.8 s, at 8.3 cores,
a p50 of 31 ms, a p99 of 84 and at most 153. Its cut took 28 ms. It was not run there without resting.

With `--restore`, three nodes took 92,745 checkouts and a last backup. Their folder was deleted, and the verifier's whole audit passed on a cluster restored from the bucket.
