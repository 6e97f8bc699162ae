# A copy beside the live cluster repeated its payments

**Found by** an independent tester, who restored an earlier second to read from it, and then ran `release-calls` and `end-recovery` there. Five bills were charged twice.

**Cause.** Nothing but a warning told a copy from a replacement.

**First fix.** `restore --for-reading` leaves a row in every shard, and a shard with that row refuses any release. But whoever remembers that option would not have released the calls.

**Fix.** Skald can't work out which is meant, but it can often see that the old cluster runs, and then neither may call out.

- From format 7, a backup lists its nodes' URLs. Each restored node keeps them in `restored-from.json`, and asks their `/health/alive` before it passes a release on. The answer has a hash of its cluster's id, so a restored cluster at the same addresses is no obstacle. The file goes once none has answered.
- If no old node answers `restore`, it watches a bucket's archive for 2.5 s. If that grows, the copy is made for reading. This covers a laptop that reaches only the bucket, and archives of 0.6.0.

| rejected | why |
| --- | --- |
| Make copies for reading by default, with `--replace` for the other kind | Whoever forgot it in a disaster would have to restore twice, and every runbook would break. |
| Have `release-calls` ask for a confirmation | It is the warning again. |
| Decide everything at the restore | An operator may restore first and stop the old cluster afterwards, and a cluster that was down may come back. |
| Have the release look at the bucket | The restored nodes have no credentials for it. |
| Ask the peers' ports, whose certificates name the cluster | A single node has none. |

**Cost.** Up to 3 s at the first release, and at a restore from a bucket, if the old addresses swallow packets. 2.5 s and some 50 listings at a restore of an archive. The search for its end first never finished on a made-up store that ignored where a listing should start.

**Left.** A cluster that is cut off or paused looks like a lost one, and a restore must go on beside that. A node that was added to the restored cluster has no file. A second copy of the same backup is not seen.

**Tests.** `BackupTest`, `ObjectStorageTest` and `OldClusterTest`, which also expects the failure for a silent node.
