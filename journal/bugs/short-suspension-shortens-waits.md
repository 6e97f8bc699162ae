# A short suspension and a crash ended waits early

**Found** by an independent tester. A leader was suspended for half a second, took some starts, and all nodes crashed. Sagas with 40 s to wait ended after 39.5 s.

**Cause.** A last batch that two disks held was trusted, though followers refused only a suspension of over a second, and kept the time at which they took a batch only in memory.

**Fix.** [Followers refuse from 250 ms, and each new leader adds that much to the last batch](../what-a-shards-time-guarantees.md#short-suspensions). That also covers a restore from a copy, which gives no verdict. Those waits are up to 250 ms late.

**Test.** Six of the seven cases of `LastBatchTest.evenIfAllThenRestart` failed before.

**A lead,** [since confirmed and mended](short-suspension-fails-seeds.md). If a slow link becomes quick just before a suspension of 400 ms, followers take the batch, and only the time of its arrival keeps the wait whole: see `LastBatchTest.orIfASlowLinkHidALongerOne`. That time is in memory, so a restart of all nodes just then could end the wait about 130 ms early.
