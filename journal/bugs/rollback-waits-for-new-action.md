# A rollback never outlasts the sagas that wait for a new action

**Found by** an independent tester (a model), who tried the fix of [rollback-waits-for-held-sagas](rollback-waits-for-held-sagas.md).

**Harm.** `skald upgrade --timeout 300` with the old build gave up after 35 s: "action mail.charge, needed by 8". So did its repeat, though the checkouts' deadline of 60 s had then passed. The cluster stays on two builds until an operator cancels them, forces the rollback or finishes the roll.

**Promise.** `docs/upgrades.md` says that an added action can be rolled back once no stored work needs it, and that the command "waits up to `--timeout` for the rest to end".

**Trigger.** A build's step calls a new service with limits, and its roll stops after one node. The sagas' deadline is longer than the command's own wait. The operator goes back.

**Seen** in 2 runs of 2. It passes with a deadline of 5 s. On 0.6.0 the repeat passed (one run), so it is a regression. The check is `checks/finds/rollback-waits-for-new-action`.

**Cause** (read). `UpgradeCheck.run` leaves actions out of the wait that `--timeout` bounds, and gives them only `FIRM_TIMEOUT_MILLIS`, two or three times. It then withdraws the build. The nodes still differ, so `callDeferred` restarts each deadline, and the next run gains nothing.

**Siblings** (read). The default deadline of 30 s is at the edge. For a new handler, deadlines run only once the announcement is firm, which is after half of `--timeout`.

**Fix.** The last wait is for all that is leaving, and goes on until `--timeout` has passed. It alternates between holding all work back and letting begun trees go on, so a tree waits no longer than before. The separate firm wait for handlers went.

**Cost.** A build that drops an action, or changes a result, which a long saga needs is refused after `--timeout`, where it took 30 s. New work of that kind is held back meanwhile, as the manual says.

**Test.** `UpgradeFailureTest.workThatNeedsAnActionGetsTheWholeTimeOut`.
