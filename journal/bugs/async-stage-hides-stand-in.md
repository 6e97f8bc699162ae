# A timer's stand-in is still stored if an `Async` stage or another future joins it

**Found by** an independent tester (a model). It is a sibling of [timer-gives-stand-in-result](timer-gives-stand-in-result.md).

**Harm.** The bank charged a sale, and its saga completed with the result "not charged".

**Promise.** The known issue now covers only "a timer on a future that the attempt did not give". Here the timer is on a stage that it did give. `docs/promises.md` still assumes that a result comes from its service's answer.

**Trigger.** The action is that of the earlier bug, but returns `timed.thenCombineAsync(slower, ...)`, `slower.thenCombine(timed, ...)`, or `timed.thenCombine(slower, ...).thenApplyAsync(...)`.

**Seen** for all three in 2 runs of 2, and at 84efea080 too. `timed.thenCombine(slower, ...)` gets the bank's answer. The check is `checks/finds/async-stage-hides-stand-in`.

**Cause** (read). `gaveUpOn` asks only where the returned stage came from. An `Async` stage and an action's own future have no lineage, so they pass, though the attempt has seen a stage of its effect ended before the answer.

**Open.**
