# After a restart, a replica kept all later keys, answers and ended sagas for years

**Found** by an independent tester. With the default settings, a restarted node's stores each got a window that ended ten years later. 0.2.0 erased on time.

**Cause.** A checkpoint had one time for two purposes: which rows may be left out, and how far off an expiry is. A node that has not yet confirmed the retention keeps everything, so that time was 0,
and a new window got an eighth of the time since 1970. It then held every later row, and a window is only dropped whole.

**Fix.** Windows are sized by the time that has passed, as in 0.2.0. Only leaving rows out goes by what must be kept.

**On the way.** That alone would add a column family every quarter of a retention for as long as expiry is held. So the width doubles for every 16 windows that are kept past their ends.
Sizing by the oldest such window would have made a wide one after any long stop.

**What remains.** A wide window that an unreleased build has made stays until it ends, or until the replica is rebuilt.

`skald_erased_before_seconds` covers what was deleted, and advances while windows are kept past their ends. Holding it at the oldest such window would raise the alert
after every raise of the retention and every restore, which keep windows on purpose, so it is left as it is. After a raise the figure is right, since the keys' expiry has moved. For a node with no word from the directory, and for the ids that
a restored secret of format 2 keeps, it is true of what was deleted, but an operator would take it to cover those keys too, and no alert is raised. That is **open**.

**Tests.** `ErasureTest.keysThatWereSavedWhileAllHadToBeKeptExpireOnTime`, and `windowsWidenWhileExpiryIsHeldAndAllGoOnceItIsNot`. `norIsAKeyThatIsKeptPastItsExpiry` is expected to fail.
