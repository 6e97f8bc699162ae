# A scheduled backup defeated one by hand

**Found by** an independent tester. A backup to a folder failed with "No replica of shard 0 has kept its cut" whenever a scheduled one fell due meanwhile.

**Cause.** A replica kept one cut. Each backup took the other's away, and the loser started again and did the same.

**Fix.** A replica keeps up to three, each under its own lease, and drops the one that was asked about least lately. A backup to a bucket still starts again if another begins, but that no longer harms the other.
Having the later backup wait would have let one slow folder hold back the base that the archive needs.

**Cost.** A failed attempt's files may now stay until their lease ends, which is within ten minutes and `eraseWithin`.

**Tests.** `BackupMomentTest#backupsThatComeBetweenLeaveASlowOneItsCut`, and `checks/finds/scheduled-backup-defeats-manual-one`.
