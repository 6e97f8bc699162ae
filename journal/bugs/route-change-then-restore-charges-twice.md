# A route that changed after the backup charged repeats twice

**Found by** an independent tester, on real nodes.

**How it showed.** Two plans named their paying step differently, and `skald route` was cleared after the backup. All 5 repeated bills were charged again, unlisted.

**Cause.** A key comes from the step's name, and a repeat got its plan from the backup's route. Equal code was taken for equal names.

**Fix.** Before its first step, a saga in doubt whose plan has several versions in the build gets the epoch `RENAMED`, so its
calls and its children's wait. They are listed with every plan's keys. See [work in doubt](../work-in-doubt.md).

**Cost.** An application that keeps an earlier plan has those calls listed throughout a recovery. At format 4 such a saga waits, since 0.4.0 can't read that epoch.

**Test.** `RestoredCoursesTest.aCallWaitsIfAnotherPlanNamesItOtherwise`, and the one for a child.
