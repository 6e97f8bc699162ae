# A killed backup kept deleted data on the nodes

**Found by** an independent tester, who killed `skald backup` after its cut, with `eraseWithin` at 12 s. Deleted addresses were in `scratch` 48 s later, and the metric said that they had gone.

**Cause.** A cut is hard links to a store's files, which were kept for ten minutes after the last question about them. The eraser did not know of them.

**Fix.** A cut [holds the metric back](set-aside-data-reported-erased.md) for as long as it exists. Its lease is three quarters of `eraseWithin`, from 8 s to ten minutes.
A backup renews its leases from a thread of its own, since one upload or check may take longer than that. A live backup is never cut short: erasure is then reported as behind.

**Cost.** One request every 2 s for each cut that is still to be copied. A backup that stalls for a whole lease before it begins to copy starts again.

**Tests.** `ErasureTest.norWhatASnapshotStillLinksTo` and `CutFilesTest.aCutIsKeptWhileItsCopierIsBusyWithSomethingElse`. The lease is shown by `checks/finds/killed-backup-keeps-deleted-data`.
