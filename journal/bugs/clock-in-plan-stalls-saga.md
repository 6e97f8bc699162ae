# A plan's function that looked at the clock stalled its saga for good

An independent tester (a model) had a final step mail the offers that were still open, and returned that step's result, a list of `Void`. Once the offers
had closed, the saga stalled with all its work applied, and blamed a deploy that had never happened. 0.5.0 completed it.

**Cause.** A plan does not declare the type of a step's result. To catch a deploy that gives a step a result without a new version, Skald ran the step's
function again. 0.6.0 took no work, or an exception, for such a deploy.

**Fix.** What is stored decides: a step that stored no result has none. The function can overrule that only with evidence, by giving work that has a
result. Its types rule that out under one build. Sagas that 0.6.0 stalled go on at their next retry.

| option | verdict |
| --- | --- |
| Never run the function again | A deploy that makes a step send another message, which has a result, would give the plan null in silence. `replaced-step-gets-null` shows that. |
| Doubt the function only after a deploy | It needs a new row. Sagas that wait outlive deploys, so the bug would stay for most who meet it, and the upgrade to this release is a deploy too. |
| Believe only work with a result | Chosen. |

**Left.** If a deploy gives a step a result with no new version, against the manual, and its function then gives no work for some saga, that saga's plan gets
null. `skald upgrade` still refuses that deploy if the same handler has gained the result.

**Tests.** `UnsteadyPlansTest.aStepWithNoResultIsReadThoughItsFunctionWouldNowGiveNoWork`. `AddedResultTest` had a test that a saga waits if its function
throws, which was this bug. It is now `aPlanGoesOnIfItsStepsFunctionNoLongerGivesWork`.
