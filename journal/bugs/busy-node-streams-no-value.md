# A node that is short of connections ends a stream of events before its first value

**Found by** an independent tester (a model), on one real node. The fix of [waiting-clients-shut-out-health](waiting-clients-shut-out-health.md) made it: 0.6.0 passes.

**Harm.** It is minor. A browser gets 200 and no event at each reconnection, so its page shows no status and no problem. [The manual](../../docs/watching.md) says that the stream sends the present value, and that an error ends it with a `problem`.

**Trigger.** Nine tenths of the node's connections are busy, as when clients wait for sagas during a provider's outage.

**Seen.** In `checks/finds/busy-node-streams-no-value`, with 280 waiting clients and 300 connections, all 5 streams had only `retry: 1000`, in 2 runs of 2. With 200 clients, and on 0.6.0 with 280, each gave the value (one run each).

**Cause** (read). `EventStream.next` ends a hurried stream before it asks for anything. That suited a node that stops, but a request may now be hurried from its start.

**Fix.** A hurried stream ends only after its first answer, which waits for nothing. The test is `WatchRoutesTest.aHurriedStreamGivesItsValueAndLeavesItsBrowserASecondBetweenAttempts`.
