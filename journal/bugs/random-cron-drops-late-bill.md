# A cron with a random range loses its late occurrence when set again

**Open,** as on 0.4.0, and for any cron that is set again unchanged.

**Found by** an independent tester: 11 of 21 bills were never made.

**Cause.** Setting a schedule replaces it, late occurrences and all. We had exempted an equal cron, but the range was drawn again.

**What failed.** Letting any cron keep them [made bills twice](cron-set-again-changes-late-bill.md), and we removed every exemption.

**A lead.** Setting a cron with the same expression, zone and event could leave it as it is. That fires no event that the program has replaced. The row keeps only the drawn expression, so a random range needs more.

**Test.** `SchedulesTest.aCronThatIsSetAgainKeepsItsLateOccurrences` expects the bug.
