# The restorable time did not notice objects that the bucket had lost

**Found by** reading. A lifecycle rule or a slip of the hand could delete part of the archive, or a file of the latest backup, and every signal stayed green until the next backup.

**Cause.** The time came only from what leaders had been told was stored.

**Fix.** The directory's leader audits the bucket. It checks that the last backup's files are listed, and follows the chains with the restore's own `ArchiveSurvey`. It keeps the settled chains and a digest of the names behind them, so each head is read once, and later rounds only list. If the bucket gives less than was claimed, the time is set back on every node, `skald_archive_failures_total` counts it, and a backup is taken.

| rejected | why |
| --- | --- |
| Number each node's objects, and look for gaps in a listing | It misses the last objects of a process that has ended. |
| Have each node remember what it put | A restart forgets, and 600 nodes would each list everything. |
| Plan a whole restore each time | With a day between backups, the requests would cost more than the archive's own. |

**Cost.** A read of each head, or of [its index](../restore-cost.md), and about ten listings a round. It rests for 20 s, or ten times as long as a round took, which by estimate is some twenty minutes among 600 hosts.

**Left.** It looks only at the latest backup and what follows, and does not read bodies. Each backup reads back the files that it shares.

**Tests.** `ArchiveReadingTest` and `checks/finds/restorable-time-ignores-lost-objects`.
