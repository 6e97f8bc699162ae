# Plans whose steps use results were taken to do the same work

**Found by** an independent tester, on real nodes.

**How it showed.** Two plans paid at different providers, in a step of one name that read an earlier result. After a restore with another route, 5 of 5 bills were paid at both.

**Cause.** The fix of [route-change-then-restore-charges-twice](route-change-then-restore-charges-twice.md) compared plans by running their functions with no results, and took two unknown pieces of work for equal.

**Fix.** Plans are not compared. Two versions are two plans, so a saga in doubt that begins while its build has several has its calls listed. Equal declarations prove nothing, as this case shows.

**Cost.** Calls wait for an operator even where the versions do the same work. The test that had those go on was replaced. A plan with one version is served as before.

**Test.** `RestoredCoursesTest.aCallWaitsThoughAnotherPlanDeclaresTheSameSteps`.
