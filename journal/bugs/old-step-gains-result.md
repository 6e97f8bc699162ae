# A plan got null for a step that 0.4.0 had applied

**Found** by us, on a real node. The deploy that left 0.4.0 also gave a step a result. A saga that was past its point of no return completed with "shipped from null".

**Cause.** 0.4.0 did not store the handler's name for a step with no result, and its object forgets the step at the decision. So the upgrade's check had nothing to refuse.

**Fix.** We had thought that such a step could not be told from one that returned null, but a null result is stored too. When a plan reads a step of which nothing is stored, it is asked for that step's work again.
If all of that work now has a result, the saga waits and is listed as stalled.

**Cost.** That function runs once more at each such read. Sagas that this release begins name their handlers, and never come to it.

**Not covered.** A step of several pieces, of which only some gain a result.

**Test.** `SagaEngineTest.aStepOfWhichFormat4StoredNothingStallsItsSagaIfItNowHasAResult`, and the check `old-step-gains-result` on 0.4.0's own rows.
