# A step that waited for a deploy timed out if one build had no limit for it

**Found by** an independent tester (a model), by reading. We then showed it in the simulation.

**How it showed.** One build gave a step `within`, and the other did not. A saga began under the first, and its step waited for the roll. Once the second build led that saga, it was undone at the step's next attempt.

**Cause.** A waiting step's limit begins anew at each attempt. A branch stores only when its limit falls, so the length came from the running plan, whose zero means that there is none.

**Fix.** If the running plan has no limit for it, a step that waits for a deploy loses its own. The saga's deadline still bounds it. To store the length would need a new field in every limited branch, for this case alone.

**Cost.** None for a step that does not wait.

**Test.** `RolledOutFieldTest.orWhenOnlyOneBuildHasTheStepsTimeLimit`.
