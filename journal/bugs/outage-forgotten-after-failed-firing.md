# A schedule forgot an outage if its first firing afterwards failed

**Found by** an independent tester who had been asked to break [the fix for waiting occurrences](waiting-occurrences-never-fire.md), which caused it. A paused ticker fired 194 times after a stop
that should have given one firing.

**Cause.** That fix knew an outage only by the row's due time being from before it. A failed firing moves the due time. Its test had let the handler recover during the outage.

**Fix.** The first try after an outage notes its beginning and end in the row, in format 3, and they stay until the schedule has got past them. Of two outages the longer is kept, and the other's occurrences
fire singly. We had avoided a new field, and thought of moving the occurrence forward instead, but counting a cron's occurrences takes time that grows with the outage.

**What remains.** While a cluster still writes format 2, the note lasts only for one try.

**Test.** `SchedulesTest.anOutageIsRememberedWhileTheHandlerGoesOnFailing`.
