# A plan got null for a step that 0.4.0 had applied

**Found** by us, on a real node. The deploy that left 0.4.0 also gave a step a result. A saga that was past its point of no return completed with "shipped from null".

**Cause.** 0.4.0 did not store the handler's name for a step with no result, and its object forgets the step at the decision. So the upgrade's check had nothing to refuse.

**Fix.** While the cluster has format 4, `skald upgrade` compares the running build's manifest with the new one. If the application has sagas, it refuses a handler that gains a result.
It does not ask whether any is running, since nothing would stop one from starting before the nodes restart.
In later deploys, a decided saga with such a step holds up any change to the results of that object type's handlers.

**What failed.** We first stalled a saga if the work that its plan now gave for the step had a result. That [undid sound sagas](replaced-step-undoes-old-saga.md).

**Cost.** The change must wait for a later deploy, even if no saga uses that handler. A forced or stopped upgrade is not checked, and the plan then gets null.

**Test.** `UpgradeCheckTest.twoManifestsShowAStepThatGainsAResult`, `SagaEngineTest.aStepOfWhichFormat4StoredNothingIsShownToTheCheckAndNeverReadAsANullResult`, and the checks `old-step-gains-result` and `old-step-gains-result-later`.

**Actions.** An action with no result stored a null, which a build that gave it a result read as that result. From format 6 its saga stores nothing, as for a step, so the plan waits and the undo stalls.
That needs no new field. What format 5 stored can't be told from a real null, and stalling on those would stop sound sagas, so that stays a known issue. `AddedResultTest` has all three cases.
