# A restore that failed deleted another's cluster

**Found by** an independent tester, by reading.

**Cause.** `restore` checked at its start that `--dir` was empty, and on any failure deleted all that was there by then.

**Fix.** Before its first write it creates `restore.lock`, which only one run can, and checks again. It cleans up only a folder that it has claimed.

**Test.** `BackupSourcesTest.aRestoreThatFailsLeavesWhatAnotherHasMadeMeanwhile`. Two restores side by side did not show the bug, so the test holds one up with a pipe.
