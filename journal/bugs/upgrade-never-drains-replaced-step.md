# An upgrade waited for work that it never stopped

**Found** by an independent tester, on real nodes. A build replaced a step's handler within one plan. Under steady load, the upgrade timed out.

**Cause.** The first wait, for missing plans and handlers, holds back only clients' use of those. Sagas of a plan that stayed kept making new work.

**Fix.** After half the time-out, the check also holds back the turns and stages that would make such work. It does not do so at once, because a chain of leaving events needs the first half in order to end.
A saga that has applied a leaving step may use it again, or it and the upgrade would wait for each other.

**Cost.** Such an upgrade takes at least half its time-out. One that is refused in the end has held back that work for the other half.

**Test.** `UpgradeCheckTest.aStepsHandlerIsReplacedUnderLoadAndASlowRollUndoesNoSaga`.
