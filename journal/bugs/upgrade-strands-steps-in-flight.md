# Plans went on sending steps that the next build lacked

**Found by** an independent tester, who renamed a final step's class and upgraded under load. The check passed, and 92 of 961 sagas stayed paid and unfinished.

**Cause.** Handlers were kept from making work for a part that is leaving, but plans were not. Nor did the check count a step that was waiting to be sent again.

**Fix.** `Planner` puts off a stage that has such a piece, and the next build plans it afresh with its own classes. A saga's stored steps [are counted](upgrade-strands-refund.md).

A sibling: a step that became an event under the same name passed the check, and its undo then failed for ever. A manifest now names each step's undo as a part of its own. That is used only from format 3,
since a manifest of 0.2.0 has none, and going back to that release would otherwise always be refused.

The check could still miss [a step that was on its way](upgrade-misses-messages.md).

**Tests.** `SagasAcrossBuildsTest.noStepIsSentDuringARollThatTheNextBuildCouldNotTake` and `aBuildThatCouldNotUndoAnAppliedStepIsRefused`.
