# An index on `stalled` left out sagas that wait for an operator

**Found by** an independent tester, after a restore. The saga's status and `skald stalled` had it, and the index did not.

**Cause.** "Stalled" was defined twice. The index's definition knew nothing of the holds that follow a restore or a loss.

**Fix.** `IndexedSagas` asks `SagaViews`, as reads do. Two holds begin without a full save of the saga, and now tell the index too: a step that is applied before its last try, and a lost saga's step that another shard reports.

**Cost.** None in a cluster that was never restored. In one that was, an indexed saga's fields are compared after each step.

**Test.** `SagaRowsTest.aSagaThatIsHeldAfterARestoreIsStalledInAnIndexToo`.
