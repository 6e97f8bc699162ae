# A timer's stand-in was still stored if an `Async` stage or another future joined it

**Found by** an independent tester (a model). It is a sibling of [timer-gives-stand-in-result](timer-gives-stand-in-result.md).

**Harm.** The bank charged a sale, and its saga completed with the result "not charged".

**Promise.** The known issue covered only "a timer on a future that the attempt did not give". Here the timer was on a stage that it did give. `docs/promises.md` still assumes that a result comes from its service's answer.

**Trigger.** The action is that of the earlier bug, but returns `timed.thenCombineAsync(slower, ...)`, `slower.thenCombine(timed, ...)`, or `timed.thenCombine(slower, ...).thenApplyAsync(...)`.

**Seen** for all three in 2 runs of 2, and at 84efea080 too. `timed.thenCombine(slower, ...)` gets the bank's answer. The check is `checks/finds/async-stage-hides-stand-in`.

**Cause.** The rule asked only where the returned stage came from, and refused it if that was seen to be a timer. An `Async` stage and an action's own future have no lineage, so they passed.

**Fix.** The burden of proof is turned round. An attempt keeps the stages that were ended by hand. If one of them ended before the answer and may have been waiting for it, the result must be seen to lead back to the effect through stages that were not. Any stage may have been waiting, unless its whole lineage is known and lacks the effect. So a method that `ActionStage` does not follow can now cost a repeat, but can't let a stand-in through.

| design | what it gets wrong |
| --- | --- |
| Follow the `Async` methods too | `slower.thenCombine(timed)` and `allOf` run no code of Skald's. |
| Give each stage the one that made it as its source | `charge.applyToEither(timed)` passes for the answer. |
| Ask for proof once any stage has timed out | A look-up with a fallback, joined by `allOf`, stalls payments while its service is down. |

**Cost.** A queue for each attempt of an action that is not an `HttpAction`. A result with no timer is no longer walked at all. Nothing was timed. A sound action is repeated under its key if a timer fires on a stage that may await the effect, and its result comes through an `Async` method or a future of its own. If that happens each time, it is listed with the way to mend it.

**Left.** A timer on a future that the attempt did not give, and an action that waits for both a timed stage and the answer, and returns the stand-in.

**Tests.** `CallOutcomesTest.howeverItReachesTheResult`, and the three after it.
