# A copy beside the live cluster repeated its payments

**Found by** an independent tester, who restored an earlier second to read from it, and then ran `release-calls` and `end-recovery` there. Five bills were charged twice.

**Cause.** Nothing but a warning told a copy from a replacement.

**Fix.** `restore --for-reading` leaves a row in every shard, and a shard with that row refuses any release. The runbook's recipe uses it.

Skald can't work out which is meant. A probe of the old nodes fails across a partition, and `--at` is also how a cluster is replaced after a bad deploy. So a copy that is made without the option still has only the warning.

**Test.** `BackupTest`.
