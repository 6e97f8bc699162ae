# A resumed handler was paused again with no new hang

An independent tester (a model) found it on real processes. A node that led nothing during `skald resume` paused the handler again when it next led.

**Cause.** Each node counts hangs by itself, and only leaders heard of a resumption.

**Fix.** While a handler has hung too often on a node, each of that node's replicas watches its pause's row, and the count is cleared when the row
goes.

**Cost.** A look-up at each tick, only in that state.

**Test.** `ResumedHandlerTest`.

**On the way.** Our first version let hangs count only in the term in which they came. After a failover, the shards that had not yet been paused would
then each have cost eight more threads.
