# One failed sync ruined a store with many tables

**Found by** an independent tester, with one `EIO` from a manifest's sync on each node. Nothing was withdrawn, and each replica was discarded as it came to read the rows.

**Cause.** RocksDB deletes the table of a failed ingestion, but its record may stay. `Ingestion` cut the record only if the store would not open, and
[a store opens without most of its tables](missing-table-passes-start.md). The mark was then cleared, and the record stayed for good.

**Fix.** `Ingestion` uses the same check as every other opening. Two gaps were found by reading. A read that opened the store for itself, after a failed reopening, skipped the withdrawal and
took the record for damage; it now shares the code. And if RocksDB began a new manifest in the middle of a checkpoint, no mark named that one; its last record may now be withdrawn.

**Cost.** None on the usual path.

**Tests.** `StoreDamageTest.aFailedCheckpointIsWithdrawnWhicheverTableItLacks`, and `FileFaultsTest`. That preloads a small C library which fails chosen calls, and takes real stores through a start, checkpoints, erasure, expiry, a split's copy and a snapshot.
The build fails one call in 150. A sweep through all 3,761 passes, after it had found [one more bug](staged-empty-store-taken-for-snapshot.md).
