# A nearly full disk deadlocked a store for good

**Found by** an independent tester, who filled a real file system. After two failed compactions the store's threads stayed inside RocksDB, and making room did not help.

**Cause.** All stores shared one `SstFileManager`. After `ENOSPC` it runs a recovery thread, which sleeps for five seconds while any database is on its list. We closed the database, which emptied the list. The next one to fail put itself on the list
and joined the old thread, holding its own mutex, and the old thread, finding the list not empty, never ended (`StartErrorRecovery` in `sst_file_manager_impl.cc`).

**Fix.** Each database has a manager of its own, which ends with it. Leaving the option unset would do that too, but would lose the pacing of deletions.

**Cost.** Deletions are paced for each store, and no longer for the node as a whole.

**Test.** `FileFaultsTest.aStoreGoesOnAfterTwoCompactionsHaveRunOutOfRoom`, which hung until its time limit before.
