# Half of a payment was lost in a half-applied step

**Found** by an independent tester. One piece of an `each` after the wait was applied and one refused. 50 of 100 came back, and nothing was listed.

**Cause.** One applied piece counted as the signal's use. And a signal with no `orElse` was answered for only if it came early.

**Fix.** A signal is used only once all the work of that stage is applied, and [is otherwise listed](kept-fallback-refunds-twice.md), with or without an `orElse`.
At first that listed a sound cancel, since one step was undone before the reply of the step beside it came. The stage's undos on objects now wait for all its replies.

**Cost.** Those undos can wait up to 30 s for a step beside them.

**Test.** `UnusedSignalsTest.itIsListedIfOnlyPartOfAStepWasApplied` and `oneWithNoFallbackIsListedIfTheStepsAfterItsWaitRefuse`.
