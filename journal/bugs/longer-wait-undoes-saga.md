# Lengthening a wait's time-out undid running sagas

**Found by** an independent tester: after a build changed an hour to a week, 20 of 20 sagas that skipped that wait were undone as "not decided within 0 ms".

**Cause.** The deadline was stored with the old time-outs added, and the running build's were taken off. A lengthened wait that was not skipped could outlast the deadline too.

**Fix.** `Deadlines` first checks that the stored deadline is just what this build's plan would give. Only then does a skipped wait shorten it. Otherwise nothing is taken off, and each wait that begins moves the deadline
far enough for itself, the later waits and the plan's own deadline.

Storing every time-out with the saga would be exact, but only for sagas begun in format 3, and this rule would still be needed for the others.

**Cost.** A saga that outlives a change of its plan's times may be undone later than either plan says.

**Tests.** `SagasAcrossBuildsTest.skippingAWaitThatABuildHasLengthenedTakesNoTimeFromTheRest` and `aWaitThatABuildHasLengthenedEndsBeforeTheDeadline`.
