# Many dead letters killed the sink

**Found by** an independent tester. With millions of refused records, the task died of a `NullPointerException` in Connect's commit.

**Cause.** Four lanes called Connect's reporter, which keeps its futures in plain lists that the task's thread reads too.

**Fix.** Lanes queue their dead letters, and only the task's thread reports them. A lock among the lanes would have left the race with Connect's commit.

**Cost.** A dead letter may wait 200 ms for the next `put`.

**Test.** `PipelineTest.onlyTheTasksThreadUsesConnectsReporter`.
