# A node's death during an upgrade killed the sink

**Found by** an independent tester. An old node took over migrated objects, answered 500, and the task failed on sound records.

**Cause.** Only 400 and 413 waited for the end of an upgrade.

**Fix.** No error counts against a record unless its attempt began with no upgrade under way.

**Cost.** A handler that really throws fails the task only after the upgrade. Until then the sink logs it.

**Test.** `PipelineTest.aRecordThatFailsDuringAnUpgradeWaitsForTheBuildThatStays`.
