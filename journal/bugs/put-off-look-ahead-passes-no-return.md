# A saga passed its point of no return unchecked when its look ahead was put off

**Found by** an independent tester, by reading, and then shown in the test kit.

**Cause.** Before that point `Planner.whyNotFinish` looks for final work that is too large ever to be done. It took every other failure for "no obstacle", including the node's own refusal
to run the plan, after two deaths in it or when short of memory. The saga could then be neither finished nor undone.

**Fix.** The saga stalls short of the point, visibly, and looks again later. Its deadline can still undo it.

**Cost.** None.

**Test.** `FatalSagaWorkTest.aSagaWhoseLookAheadIsPutOffStaysShortOfItsPointOfNoReturn`, which fails without the fix.
