# `resolve` recorded -0.0 as 0.0

**Found by** an independent tester.

**Cause.** The result passed through a tree of `BigDecimal`s, which have no negative zero: once in `resolve` or `bulk resolve`, and again on the leader. Mending the command alone, as was first tried, would have changed nothing.

**Fix.** Both check the JSON as before, and then take the result from `AnswerJson`'s tree, which keeps every number as it was.

**Tests.** `OpsTest.aResolutionsNumbersAreSentAsTheyWereGiven` and `ResolvedResultTest`.
