# A slow disk could never send a snapshot

**Found by** an independent tester, by reading. Our test then stayed at "receiving a snapshot, 0% done".

**Cause.** An export verifies a whole table, of up to 256 MB, before its first chunk. The sender gave up after 5 s without a new pull, and the receiver after 10 s without a chunk.

**Fix.** The sender's wait for its own store has a limit of its own, of ten minutes. It repeats its offer meanwhile, and the receiver waits while it does.

**Cost.** A read that hangs is given up later.

**Test.** `CatchUpTest.aSnapshotIsSentThoughItsFirstReadTakesLong`.
