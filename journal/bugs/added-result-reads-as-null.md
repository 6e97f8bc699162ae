# A plan got null for a result that a deploy had added

**Found by** an earlier fix's own test, which was expected to fail.

**How it showed.** A saga's charge ran with no result. A deploy gave that step a result under the same version, and the step's function now threw for this saga. The plan read null, refused, and undid a sale.

**Cause.** Java erases a step's result type, so the only sign of the change was the work that the step's function gives. A function that throws gives none, and a sound one may throw because it looks at the clock.

| option | verdict |
| --- | --- |
| Wait whenever the function gives no work | A sound plan that maps a step with no result would wait for good. |
| Wait only if the build has changed since | The same after any deploy, and a rollback is a change too. |
| Give an instance of `Void` in place of null | Code that expects a result fails to cast it, but `!= null` and `String.valueOf` get a wrong answer in silence. |
| **Run the code with null, and again with that instance** | Chosen. |

**Fix.** `PlanProgress.decide` runs a plan's function a second time if it was given such a null. If the second run throws, refuses otherwise, or gives other kinds of work, the saga waits and is listed. Otherwise the first run stands.

**Cost.** One volatile read for each function. Only a saga in that doubt runs one twice.

**What no fix can reach.** `step.map(String::valueOf)` is the same bytecode whether the step has a result or not, so a sound plan and a changed one can't be told apart. The sound one must get null. A plan that returns the step's result as its own is such a case too. Only a declared result class would close that, which is new API and helps only programs that use it.

**A later attempt** compared what the two runs gave, and not only its kind. A third run, with null again, excused code that is merely unsteady. That made `String::valueOf` and a test for null wait, in 12 lines. It also stalled two sound plans for good, one of them with no deploy at all: `UnsteadyPlansTest`'s campaign, whose offers have closed and which counts its nulls. So it was undone. It would have stopped programs that follow the manual, to protect one that changes a plan under the same version. A stand-in of another class, whose failed cast proves that code expects `Void`, does not save that campaign, which casts nothing.

**Tests.** `AddedResultTest.butItWaitsIfItNowNeedsThatStepsResult` and `orWouldPassItOn`. `aPlanThatTakesItForAnyObjectShouldWaitToo` is expected to fail.
