# An outage failed a sink whose records have a time

**Found by** an independent tester. The task started while Skald was down for 45 s. No release had this bug.

**Cause.** The task waited for the OpenAPI description on its own thread, and failed when that request timed out.

**Fix.** The record waits in the pipeline with all after it, while the task asks again. Their partitions are paused, and no offset passes them.

**Cost.** None measured.

**Test.** `PipelineTest.aTimeWaitsWithLaterRecordsUntilSkaldDescribesItsField`.
