# A backup after a partial deploy charged repeats twice

**Found by** an independent tester, on real nodes.

**How it showed.** One node lacked plan 2, so the old cluster still started plan 1. The restored one started plan 2, and charged all 5 repeated bills again.

**Cause and fix.** Those of [a changed route](route-change-then-restore-charges-twice.md). The restored cluster no longer asks why the lost one might have had another plan.

**Cost.** The same.

**Test.** `RestoredCoursesTest.aCallWaitsIfAnotherPlanNamesItOtherwise`.
