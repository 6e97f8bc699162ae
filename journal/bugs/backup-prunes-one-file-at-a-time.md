# A backup deleted unneeded files one at a time

**Found** by [the run at full size](../full-size-with-the-archive.md). A backup of 50,000 files ended 127 s after it had written its list. Until then the metrics still named the backup before.

**Cause** (read, since we had no profile). It deleted the leftovers of its first attempt with one request after another. Every backup that prunes an older one does the same.

**Fix.** A bucket's files are deleted 32 at a time, as the archive's already were. S3's call for a thousand keys would be quicker, but not every compatible store has it. The fix was not timed at that size.

**Test.** `ArchiveReadingTest.unneededFilesAreDeletedManyAtOnce`, whose store answers only once eight deletions are under way. The store of `BackupBucketTest` still deletes one at a time, so that it can pause a backup between any two.
