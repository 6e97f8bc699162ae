# A restored cluster refused new sagas for a deploy that was not its own

**Found by** an independent tester, who took a backup while `skald upgrade` was waiting for a saga. The restored cluster answered starts with 429, "a deploy is under way".

**Cause.** A restore deleted the directory's rows about nodes, but not those about builds: the announced build, the agreement that followed from it, and what each old node ran.

**Fix.** `Builds.forgetNodes` keeps only the format and the history of data forms, which are facts about the data.

**Cost.** None.

**Test.** `BackupMomentTest.aDeployThatWasUnderWayIsNotInTheRestoredCluster`.
