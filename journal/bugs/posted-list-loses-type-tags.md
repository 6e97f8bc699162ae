# `Http.post` of a list or a map dropped its items' type tags

**Found** by an independent tester. A debit and a credit reached the service as the same JSON.

**Cause.** Jackson tags only a root, unless a declared type tells it otherwise. `Json.writeWithTags` dealt with that, but only the results of sagas used it.

**Fix.** There is now one `Json.write`, which keeps the tags. That mends saved requests, `attempt.fetch`, the Java client, the test kit, and results declared as `Object`. A request that is already saved is repeated as it was.

**Test.** `CodecTest.theItemsOfAListOrAMapKeepTheirTags`.
