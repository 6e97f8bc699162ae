# A restore took code that lacked the routed plan

**Found by** an independent tester, on a real node.

**How it showed.** The backup routed new sagas to a plan that `--classpath` had dropped. `restore` succeeded, and every start got 429.

**Cause.** `RestoreCheck` left out the routes, which an upgrade checks.

**Fix.** It makes the same check, at no cost.

**Test.** `RestoredCoursesTest.aRestoreRefusesABuildThatLacksTheRoutedPlan`.
