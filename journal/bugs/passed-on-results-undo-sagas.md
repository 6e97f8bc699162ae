# A roll undid sagas that passed a step's results on

An independent tester found it on real processes: 46 of 469 sound sagas were undone in a plain roll. No release had this bug.

**Cause.** Since [an earlier fix](final-results-halt-every-node.md), the results of an `each` or `all` are decoded only when they are looked at. If a plan put the list as it was into a message or its result,
an encoder looked first, and reported a value that this build could not read as one that could not be written. That counts as a failure of the plan.

**Fix.** A failure of such a read is noted, and the run ends with it, whatever has caught the exception. So the saga waits for another build.

**Cost.** A plan can't catch that failure and go on without the result.

**Test.** `UnreadableResultsTest`, and the check `passed-on-results-undo-sagas`.
