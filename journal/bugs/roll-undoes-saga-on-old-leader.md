# A roll undoes a waiting saga once an old node leads it

**Found by** an independent tester (a model), who tried the fix of [rollback-waits-for-filled-field](rollback-waits-for-filled-field.md).

**Harm.** Twelve checkouts had paid, and waited for a roll to reach their stock. The upgraded node was down for 20 s, and all twelve were undone: "it was not decided within 10000 ms". Nobody had asked for a rollback, and the roll then finished.

**Promise.** `docs/upgrades.md` says: "During the roll, a saga that waits for another build does not run out of time."

**Trigger.** A build replaces the message of a step with no result, and removes the old one, which `skald upgrade` allows. A later step needs the new build too. A saga applies the first step under the new build, and an old node then leads it for longer than its deadline.

**Seen** in 3 runs of 3. It passes if the build keeps the old message (one run, with two waiting checkouts). At 929b5a6eb all 13 completed (one run), so it is a regression. Release 0.6.0 undid its checkouts even before the kill (one run). The check is `checks/finds/roll-undoes-saga-on-old-leader`.

**Cause** (read). `SagaMachine.deferred` now asks `Planner.mayAwaitDeploy`, whose `mayUndoLeavingStep` runs the leader's own plan to learn which handler an applied step had. The old plan names the old message, which is leaving, though the saga sent the new one. So the saga seems to hold up the deploy, and its deadline is no longer restarted. It is the reverse of what that fix left.

**Siblings** (read). `callDeferred` and `planFailed` ask the same question. An ordinary move of a leader to an old node should do as well as a crash. A forced deploy waits for no saga, yet one that applied a step which it removes now runs out of time, and its undo then needs the removed handler.

**Fix.** That change is undone, and [its bug](rollback-waits-for-filled-field.md) is open again.
