# A published `Optional<Void>` showed as `true`

**Found** by an independent tester, on a real node: `"results":{"h":true}`, where 0.2.0 gave `{}`. It was also `true` inside a saga's result.

**Cause.** The [stored form](conditional-result-in-message-undoes-saga.md) of a conditional step that ran was used for all JSON.

**Fix.** Published results, sagas' results and requests' bodies have null again.

**Cost.** The result of a saga with a callback is stored for that callback, so its status still shows `true` in such a field.

**Test.** `StoredValuesTest.thatAStepWithNoResultRanIsStoredButNotShown`.
