# A rollback waits for sagas whose next step has a filled field

**Found by** an independent tester (a model), who tried the fix of [rollback-waits-for-held-sagas](rollback-waits-for-held-sagas.md).

**Harm.** `skald upgrade` with the old build waits out its `--timeout` of 40 s, and exits with 1: "undo of wallet.spend, needed by 2". Those checkouts have a deadline of 5 s. They keep the customers' money until an operator cancels them, forces the rollback or finishes the roll.

**Promise.** `docs/upgrades.md` says that an added handler can be rolled back once no stored work needs it, and that the command waits for such work to end. This work can't end while it waits.

**Trigger.** A build pays with a new message, and fills a new optional field in the next step's, which the manual advises against. Its roll stops after one node. A saga pays on that node, and sends its next step to an old one. The operator goes back.

**Seen** in 2 runs of 2, and on 0.6.0 (one run). It passes if the field is not filled. The check is `checks/finds/rollback-waits-for-filled-field`.

**Cause** (read). `SagaMachine.deferred` asks only whether the waiting step's handler is leaving. That one stays, so the deadline restarts at each try, while `UpgradeCheck` waits for the saga because of its earlier step. `Planner.holdsUpDeploy` knows such sagas, but is not asked.

**Sibling** (read). `SagaMachine.planFailed` restarts the deadlines during any deploy.

**Open. The fix, a7903000d, was undone,** since it [undid sagas in a forward roll](roll-undoes-saga-on-old-leader.md), which is worse than a rollback that waits. A sound one must store which handler each step had, and not ask the leader's plan.

**The fix that was tried.** No saga's clocks stop for a deploy that is waiting for that saga to end. A step, a call and a plan that need another build now all ask `Planner.holdsUpDeploy`, so the saga runs out of time and is undone.

**Test.** The check of this name, and `RolledOutFieldTest.soShouldThoseOfASagaThatWouldNeedTheMissingStepsUndo`, are expected to fail.
