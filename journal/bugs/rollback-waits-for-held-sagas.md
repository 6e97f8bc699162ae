# A rollback waits for sagas whose time it has stopped

**Found by** an independent tester (a model). It is a regression from the fix of [new-step-times-out-in-roll](new-step-times-out-in-roll.md).

**Harm.** `skald upgrade` with the old build waits out its `--timeout`, and exits with 1: "handler wallet.spend, needed by 2". Those checkouts have a deadline of 5 s, and were still running after the command's 20 s. The cluster stays on two builds until an operator cancels them, forces the rollback or finishes the roll.

**Promise.** `docs/upgrades.md` says that an added handler can be rolled back once no stored work needs it, and that the command waits for such work to end. This work can't end while it waits.

**Trigger.** A build's step sends a new message, and its roll stops after one node. A saga on that node sends the message to an old one. The operator goes back.

**Seen** in 2 runs of 2 in which a saga was waiting. On 0.6.0, four were waiting, and the rollback passed (one run). With no saga waiting it passes. The check is `checks/finds/rollback-waits-for-held-sagas`.

**Cause** (read). `Agreement.isDeploying` is true while nodes differ or any build is announced, so `SagaMachine.deferred` restarts the deadline at each try. It does not ask whether the announced build has the part that the saga waits for. `UpgradeCheck` meanwhile waits for that saga to end.

**Siblings** (read). A new action goes the same way, through `SagaEngine.callDeferred`. A roll that is left half-way holds such sagas, and what they have reserved, without limit.

**Fix.** A saga's time stops only for a step or a call whose code the announced build has: `Agreement.isDeploying(part)`. So the rollback's own announcement lets the deadlines run, and those sagas are undone. A roll that is left half-way still holds them, listed as stalled. The test is `RolledOutFieldTest.butDeadlinesRunAgainOnceABuildWithoutThatStepIsAnnounced`. No independent tester has tried this.
