# Deleted data outlived `eraseWithin` in the other half of a split

**Found by** an independent tester, with 2,000,000 rows and `eraseWithin` at 20 s. A removed entry stayed for 83 s, while `skald_erased_before_seconds` said that it had gone.

**Cause.** The other half holds the row as live until its sweep gets there, at 512 rows a tick whatever the setting. `Eraser` knew nothing of sweeps.

**Fix.** `SplitCleanup` keeps that pace for a sixteenth of `eraseWithin`, and then takes all the time that background work can have. A pass that finds a store with a sweep's row
does not advance the metric, and a second in a row warns that erasure is behind.

**Cost.** With a short `eraseWithin`, a large split keeps its loops and logs busy until it is swept.

**Test.** `ErasureTest.nothingIsSaidToBeErasedWhileAStoreHasRowsOfASplitsOtherHalf`, and `PurgeTest.aShortBoundHurriesTheRemovalOfTheOtherHalfsRows`.

**Not done.** Each replica could drop the other half's key ranges by itself, much faster. But replicas would then differ, and a leader that had dropped them would not sweep them from
a follower of the older release.
