# With `lock` deleted, a second start lost the first node's writes

**Found by** an independent tester. The second process exited because its ports were taken, but it had begun a new segment by then. The first went on acknowledging into the old one, and the next start read that only up to
where the new one said that it ended: 100 of 150 deposits were gone.

**Cause.** The only guard was a lock on a file that looks safe to delete.

**Fix.** Every open file of the log is locked too, and `DataFolder.lock` looks for those locks before it touches anything. If they are deleted as well, the first process
[stops acknowledging](disk-lost-while-running-resets-objects.md). Binding the ports first would not have helped an embedded node on port 0, and Java can't lock a folder.

**Cost.** None.

**Test.** `NodeStorageTest.aSecondProcessIsKeptOutEvenIfTheLockFileWasDeleted`.
