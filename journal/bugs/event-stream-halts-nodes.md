# One browser's watch halted node after node

An independent tester (a model) watched two objects with server-sent events. One had a map whose two keys each held half a character, and the other was
nested 500 deep. A plain read gave 200 for both. The stream halted two nodes of three within a second, since the browser reconnected to the next.

**Cause.** `EventStream` parsed the whole answer to find its version, with the strict parser for clients' bodies. It did so in a callback on the loop,
where any exception halts the node. Only `Core.gather` had a guard, so every other route's callback was as exposed.

**Fix.**

- `WatchedValue.versionIn` takes the version from the end of the answer, where that class puts it. No application's value is parsed, and an event is
  copied once where it was copied four times.
- `GuardedCore` stands between all routes and the core. If a route's callback throws, it is called again with a 503 for each request.
- On the leader, `AnswerGuard` turns an exception into a 503 for a request that writes nothing, for a watch's later read, and for a saga's status.
  Damage to a store still goes on to the replica's repair.

**Rejected.** A guard that answers the exchange itself would have needed a way to it from each route, the WebSocket and the webhooks. Calling the callback
again needs none, since each must already pass a 503 on, and frees what it holds as it does so.

**Cost.** One small object for each request.

**Tests.** `ExtremeValuesTest` sends seeded values of six shapes through every reading route, over a simulated cluster, before and after a deploy that
enlarges them. `WatchRoutesTest.anAnswerThatCannotBeMadeEndsOnlyItsOwnStream` tries the guard.
