# The whole peak at full size, with the archive

## The question

The only run of the peak on hundreds of hosts had no archive, and its restart was a third of one, timed by the clock. Do the peak and the audit hold with the archive on, through a whole `skald restart`? Can that archive then be restored, and how long does that take?
One machine can't answer. It has neither hundreds of uploads a second into one bucket, nor waves of fifty cold hosts, nor a cut across hundreds of clocks. A run on six hosts tries the scripts first.

## The method

This is one run of 929b5a6eb. No more than 500 machines were to be had, so it had **453 hosts** of one core and 3 GiB, and 22 routers of 4 cores. Six machines were the provider, eight were clients, and eleven ran SeaweedFS: one index, and ten stores with a gateway each.
The guests were 3 ms apart, their speeds differed threefold, and their packets went through a tunnel on their own cores. Half of the clients used prefixes, and half the Java client. Backups were every 20 minutes.

The load was the whole peak for 1,410 s, after a warm-up of 90 s. The real `skald restart` chose and awaited the waves. Its command only noted each name, and we restarted those nodes 5 to 15 s later.
After the audit, every node was killed at once, and the archive was restored onto the same hosts with empty disks. The limits are counted as [before](where-the-time-goes.md#the-method).

## The table

| | limit | measured |
| --- | --- | --- |
| **Founding**, from the starts until the last node was healthy | 6 s | 18 s |
| **Stocking** 43 million objects: half of the hosts done; 90%; the last | 2 s | 45; 45; 45 s |
| Until 90%: computing; sending; stolen; waiting for the disk; waiting for clients, % | | 33; 21; 4; 2; 40 |
| **The peak with no fault,** for 100 s: the typical checkout, less the provider's time | 21 ms | 57 to 64 ms with prefixes, and 85 to 92 without |
| Its p99 in each client's median 10 s, and in the worst | 21 ms | 132 to 144; 245 ms with prefixes. 175 to 182; 330 ms without. |
| Computing; sending; stolen; waiting for the disk; waiting for peers or work, % | 2 | 22; 21; 4; 3; 50. The archive's thread had 0.4. |
| The same for the routers | | 10; 33; 11; 0; 45 |
| A commit on the median host, and on the worst | 2.5 ms | 2.5; 7.0 ms |
| **Reminders,** 2 million at once | 0.1 s | Within one sample of 5 s on all hosts. The audit's latest was 2.3 s. |
| **The restart** of 475 nodes, in 15 waves | 15 starts of 10 s | 1,062 s |
| Checkouts' p99 in its first 790 s: the median 10 s; the worst | | 157 to 174; 602 ms with prefixes. 209; 631 ms without. |
| The same in its last 270 s, beside a backup | | 199 to 221; 532 ms. 256 to 262; 586 ms. |
| Batches of 200 events in those two parts | | About 310 ms; 4.7 s. Then 1.2 s; **11.3 s.** |
| The longest gap in service that a probe saw | 2 s | **5.7 s.** Six gaps were over 2 s. |
| How far the restorable time was behind, over all samples: half; 90%; 99%; the worst | 1 s | 2; 8; 32; 42 s |
| The audit, with one object in 2,000 read back | | Every promise held. All 35.9 million checkouts finished. Of 287 million events, 7,134 were refused. |
| **The backup** of 62 GB | | 442 s. It began twice, and its list was written after 315 s. |
| **The restore:** seconds lost when all nodes died | 1 | Under 2 |
| Planning from a backup and about 450 s of archive | | 90 s, and up to 840 MiB |
| Downloading 220 GB: half of the hosts done; 90%; the last | 165 s, at the 1.3 GB a second that the stores sent | 189; 214; 223 s |
| From the starts until the last node was healthy | 6 s | 24 s |
| The same audit, on the restored cluster | | Every promise held. |

**So the peak and the audit hold with the archive on and through a whole restart, and that archive can be restored.** The backup's cut and half of the replayed archive were under load and in the restart. The restored second itself was idle.

## What it showed

- **Every node of the restore listed the whole archive.** [That is mended.](bugs/every-node-lists-whole-archive.md) The planner has had [an index](restore-cost.md#an-index-of-the-heads) since this build, too.
- **A backup began again after 174 s.** Two waves of restarts had not stopped it, since other replicas stood in. But a slow host was rested, and all three replicas of one shard moved, which deleted their cuts. The second attempt shared 38 GB with the first. This is not mended.
- **A backup deleted unneeded files one at a time.** [That is mended.](bugs/backup-prunes-one-file-at-a-time.md)
- **The last ones were hosts that had just restarted.** Nodes judged themselves slow 1,068 times, often 2 s after they began to lead, and handed their shards back. In five waves, one to eight hosts still led nothing after a minute, and the command went on without them.
  The three slowest to commit led for only a few turns a second, and their sagas took 0.6 to 2 s. Two had lost under 2% of their time to neighbours. We still suspect that such a host never leads for long enough to compile a leader's code.
  A batch of events waits for its slowest shard, so it shows these hosts where a checkout's p99 does not. We did not trace the gaps of 4 to 6 s, of which two came as that shard moved.
- Hosts' resident memory reached 2.2 GiB of their 3. We had feared that the filters of keys would fill it, but each host here holds only a 151st of the keys.
