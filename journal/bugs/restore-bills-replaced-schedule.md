# A restore billed each period again, if an interval had been set anew

**Found by** an independent tester. [Firing every occurrence](missed-occurrences-fire-separately.md) had turned one such charge into many.

**Cause.** The backup's interval caught up at its old times, which the lost cluster had never used. Its calls had names, so they were sent.

**Fix.** The due time of an interval's occurrence that is in doubt is never trusted, so the calls of a turn that reads it are listed.

**Cost.** An operator must resolve those calls even if nobody set the interval anew.

**What is left.** A cron or a single time that was changed or cancelled after the backup still fires as the backup has it, and its named calls are sent. They are [listed afterwards](restored-calls-go-unlisted.md).

**Test.** `RestoreTest.norIsOneOfAnIntervalThatTheLostClusterMayHaveSetAnew`.
