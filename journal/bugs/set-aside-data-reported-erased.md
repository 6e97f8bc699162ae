# Data that had been set aside was reported as erased

**Found** in the manual, which excepted `set-aside-N` and `*.damaged` from erasure, while `skald_erased_before_seconds` said that all had left the disk.

**Cause.** The eraser knew only of the log and the open stores.

**Fix.** Each pass lists the data folder. Any other copy of rows holds the metric at what had been erased before the copy was first seen, and is named in a warning. That also covers snapshots, and a store whose deletion failed.
A copy that was there at the start holds it at 1, since the alert takes 0 for "not yet known". None is deleted unasked, since it may be all that is left of acknowledged writes.

**Cost.** `SkaldErasureBehind` fires until an operator has deleted such files.

**Left as it is.** Unfinished work, the list of refused messages, the hashes of used ids and a deleted object's unexpired journal have not been deleted, and nothing says that they have. The manual lists them.

**Test.** `ErasureTest.norWhatIsLeftInTheFolderForAnyOtherReason`.
