# A callback was given to an earlier plan with another result

**Found by** an independent tester: in one roll, 100 of 373 orders never heard that they were paid.

**Cause.** While some node lacks the version that `turn.start` names, it starts an earlier one that takes the same input. It kept the callback, which was written for the named version's result.

**Fix.** With a callback, the turn waits until every node has the named version. A plan's result has no class at run time, so the two can't be compared.

**Cost.** Such turns now wait out a roll that adds a version even when the result is unchanged, and their clients get 429.

**Test.** `SagasAcrossBuildsTest.aCallbackIsNotGivenToAnEarlierPlan`.
