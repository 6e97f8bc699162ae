# An empty cursor ended a list before its first row

Found while timing the export of collections on a real node. Just after a million writes, an export left out an object's three entries, and succeeded.

**Cause.** A scan sorts at most 32,768 new keys, and finds nothing if more are left. It then goes on from where it began. At the start of one object's list that place is
no bytes, and readers take an empty cursor for the end. Lists of schedules and of stalled calls had the same fault. Lists of a whole shard begin at a hash, so they did not.

**Fix.** The start of a list is one zero byte.

**Test.** `BoundedWorkTest.aFirstPageThatOnlySortsNewKeysIsNotTakenForTheLast`. Its first form listed a whole shard, and passed without the fix.
