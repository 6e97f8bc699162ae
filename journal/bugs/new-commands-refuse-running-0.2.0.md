# The new commands refused a running cluster of 0.2.0

**Found** twice: in a trial roll, and by an independent tester. `upgrade`, `backup` and `add-node` said that a node with another data folder held the port.

**Cause.** [The check for a copy's nodes](up-of-copy-adopts-original.md) asked whether the data folder was in use by looking at the locks on the log's segments. 0.2.0 locks only the file `lock`. Every test ran
one release on both sides.

**Fix.** The check looks at both.

**Test.** `NodeStorageTest.aFolderIsInUseIfAnEarlierReleaseHasLockedIt`.
