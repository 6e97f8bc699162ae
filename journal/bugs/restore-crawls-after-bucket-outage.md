# A restore crawled after an outage of the bucket

**Found by** an independent tester. After 60 s of outage, restoring 25 MB downloaded 4 GB.

**Cause.** A backlog is shipped as one object, and each of its segments was fetched by reading that object from its start.

**Fix.** Each object is downloaded once, and the needed segments go to a temporary file. The same check then downloaded 37 MB, with the backup, in one run. Smaller objects would not have helped the archives that exist. See [the design](../restore-cost.md).

**Cost.** Disk for a node's part of the archive, unencrypted like its data, while the command runs.

**Tests.** `ArchiveReadingTest#aBacklogIsFoundFarAheadAndDownloadedOnce`, and `checks/finds/restore-crawls-after-bucket-outage`.
