# A quarantined object was shown in its stored form

**Found** by two independent testers, on real nodes. After a handler had hung, reads, scans and the feed gave 19.99 as 1999, showed a write-only PIN, and skipped a migration.

**Cause.** A quarantine stopped all of the object's code, decoding included. The readers then fell back on the stored bytes, as they did after any other failure.

**Fix.** There is no fallback: a value that can't be shown gives an error. So that an operator can still look at the object, a quarantine stops reads only once a read has itself hung.

**Cost.** Each node remembers that by itself, so a constructor that hangs may do so once on each.

**Test.** `QuarantinedReadsTest`.
