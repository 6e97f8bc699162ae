# A rollback waits for sagas whose next step has a filled field

**Found by** an independent tester (a model), who tried the fix of [rollback-waits-for-held-sagas](rollback-waits-for-held-sagas.md).

**Harm.** `skald upgrade` with the old build waits out its `--timeout` of 40 s, and exits with 1: "undo of wallet.spend, needed by 2". Those checkouts have a deadline of 5 s. They keep the customers' money until an operator cancels them, forces the rollback or finishes the roll.

**Promise.** `docs/upgrades.md` says that an added handler can be rolled back once no stored work needs it, and that the command waits for such work to end. This work can't end while it waits.

**Trigger.** A build pays with a new message, and fills a new optional field in the next step's, which the manual advises against. Its roll stops after one node. A saga pays on that node, and sends its next step to an old one. The operator goes back.

**Seen** in 2 runs of 2, and on 0.6.0 (one run). It passes if the field is not filled. The check is `checks/finds/rollback-waits-for-filled-field`.

**Cause** (read). `SagaMachine.deferred` asks only whether the waiting step's handler is leaving. That one stays, so the deadline restarts at each try, while `UpgradeCheck` waits for the saga because of its earlier step. `Planner.holdsUpDeploy` knows such sagas, but is not asked.

**Sibling** (read). `SagaMachine.planFailed` restarts the deadlines during any deploy.

**Fix.** No saga's clocks stop for a deploy that is waiting for that saga to end. A step, a call and a plan that need another build now all ask `Planner.holdsUpDeploy`, so the saga runs out of time and is undone.

**Cost.** While a build is firmly announced, each try of a step that waits runs its saga's earlier functions again. Nothing was timed.

**Left.** Only its object knows the handler of an applied step with no result, so the saga asks its plan. If the older build leads the saga by then, that plan names the old handler, and the saga still waits. So does a parent whose child reports such a wait. Both are by reading.

**Test.** `RolledOutFieldTest.soDoThoseOfASagaThatWouldNeedTheMissingStepsUndo`.
