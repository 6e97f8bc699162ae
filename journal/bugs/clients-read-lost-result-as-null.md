# All three clients read a result that the node could not give as null

**Found by** an independent tester, after a deploy gave a migration to a record inside a saga's result. A direct read threw, but the saga's row in an index or the feed gave null.

**Cause.** Such a row has `error` in place of `result`. The clients looked for that only in objects' rows.

**Fix.** A status has `error` in each client, and reading its result throws with that reason. The page itself is still given, since a follower must be able to pass the row. The OpenAPI description has the field.
A result that format 2 stored ambiguously had only a `reason` in its row, and so also read as null. It now has `error` too.

**Cost.** Java's `SagaStatus` has one more component.

**Tests.** `OtherBuildsTest.aResultThatTheNodeCouldNotGiveIsNotNull`, and `test_a_result_that_the_node_could_not_give_is_not_null` for each client.
