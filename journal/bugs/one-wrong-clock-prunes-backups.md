# One wrong clock pruned every earlier backup

**Found by** an independent tester. With the directory's leader an hour fast and `every = "30m"`, the cluster took 54 backups in 54 s. Each pruned to `keep`, and took the archive with it. The log showed only successes.

**Cause.** There were two. `Schedule` compared its own node's wall clock with a time that the shards had agreed on, so a backup was always due. And pruning went by count, so any run of backups erased the history. A crash loop takes one every 10 s.

**Fix.** A backup's age is by the shards' time, and every wait is by the monotonic clock. After a backup, the same node takes no scheduled one for `every`, whatever the dates say.
`Keeping` keeps `keep` backups, and as many more as cover `keep - 1` intervals. The archive is pruned up to the oldest of those, where it used to count lists again by itself, damaged ones included.

| Rule for pruning | Why not |
| --- | --- |
| Keep whatever is younger than `keep` intervals | One leap of a lone node's clock makes everything old. So a gap counts for one interval at most. |
| Count only backups that are an interval apart | Gaps of 20 and 30 minutes in turn would keep deleted data for longer than promised. |
| Thin the extra backups out | Each may be the only base of the seconds after a broken chain. |

A backup's time here is its cut. The time of its last batch lags by a heartbeat, which would have kept one backup too many.

**Cost.** A crash loop's backups stay until they are old. They share files, but each backup reads every kept list.

**Tests.** `ScheduleTest`, `BackupBucketTest#noRunOfExtraBackupsShortensTheHistoryEvenAfterAClocksLeap`, and `checks/finds/one-wrong-clock-prunes-backups`.
