# A folder that was renamed while its nodes started had every log cleared

**Found by** an independent tester, who was asked to break [the fix for a renamed folder](renamed-folder-erases-every-replica.md). Renamed between the opening of the log and that of the stores,
three nodes lost all their writes since the last checkpoint, and then served the older balances with no error.

**Cause.** The first fix doubted only what looked like damage. A store that looked *absent* was still believed, so the replica began empty, and dropped a log that no longer fitted it.

**Fix.** `DataFolder.has` is now the only way in which a store's folder or the map is looked for, and it fails unless the data folder is in place both before and after the look. A start then fails, and a checkpoint or a discard waits.

**Cost.** Two more `stat` calls for each look. A node that is given a new replica while its folder is away halts.

**Test.** `MovedFolderTest.nothingIsTakenForAbsentWhileTheDataFolderIsAway`.

**What we got wrong.** We saw this path during the first fix, and judged that setting the returning store aside was enough. That keeps the store, but not the log.
