# A cron with a random range lost its late occurrence when set again

**Found by** an independent tester: 11 of 21 bills were never made. Any cron that was set again unchanged lost them.

**Cause.** Setting a schedule replaced it, late occurrences and all. We had exempted an equal cron, but the range was drawn again.

**What failed.** Letting any cron keep them [made bills twice](cron-set-again-changes-late-bill.md).

**Fix.** Setting the same expression, zone and event changes nothing. From format 5 on, the row keeps the expression as it was given, beside the drawn one. Asking only whether the stored cron is a possible draw would need no such field, but a program that went from `0` to `0~59` to spread its load would keep 0 everywhere.

An older row has only its draw, so it counts as another cron. Its late occurrences then fire before it is replaced.

**Cost.** A program that set the same cron in order to drop what was late, or to draw again, must cancel it first.

**Tests.** `SchedulesTest.aCronThatIsSetAgainKeepsItsLateOccurrences`, and the random one in `LateSchedulesTest`.
