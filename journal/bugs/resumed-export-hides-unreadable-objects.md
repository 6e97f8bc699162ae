# A resumed export forgot what it could not read

**Found** by an independent tester, on a real node. An export passed an unreadable wallet, failed, and was resumed. It then exited with 0.

**Cause.** Only a run that finished reported its count, and the next began from nothing.

**Fix.** The printed cursor says whether there were errors, so the last run fails too. Collections' entries count as well. It costs nothing.

**Test.** `OpsTest.aResumedExportStillFailsForWhatItsFirstPartCouldNotRead`.
