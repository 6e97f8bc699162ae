# One listing halted node after node

An independent tester (a model) found it on real processes. A saga's result had two keys that were both shown as U+FFFD, and `skald sagas` stopped two
of three nodes.

**Cause.** `Listing` parsed each shard's page with the limits meant for clients, in a callback where any exception is fatal.

**Fix.** `ShardPage` cuts rows out as text, with no limits and no tree, so `-0.0` stays as it is too. `Core.gather` guards every route that joins
several answers, and fails only that request. It gives 503 and not 500, since a batch's calls have run by then.

**Cost.** None.

**Test.** `HostileAnswersTest.aListingShowsAValueJustAsItsShardDid` and `anAnswerThatCannotBeMadeFailsOnlyItsRequest`.
