# A cron with a random range lost its late occurrence when set again

**Found by** an independent tester: 11 of 21 bills were never made.

**Cause.** Only an equal cron kept late occurrences, and the range was drawn again.

**Fix.** [Any cron now keeps them](cron-set-again-changes-late-bill.md).

**Test.** `SchedulesTest.soDoesOneThatAnotherCronReplaces`.
