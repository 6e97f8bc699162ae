# Large calls to many slow services filled the heap

It was a known issue. A node of 768 MiB with 48 shards halted when it had calls of 2 MB for eight services.

**Cause.** Each shard could begin one call to each service, of any size, whatever the node's budget held.

**Fix.** That allowance ends once the budget is spent twice. A service that holds less than its own part may still go on, so slow ones stop no other.
The shards that wait for one service take turns, or the one whose call had just ended would always take the room.
An action with its own code shows its size only as it runs, so such first attempts are put back once the budget is spent three times.

**Cost.** A small node with many shards has fewer large calls in flight.

**Test.** `BodyBudgetTest`, and the check `large-calls-fill-the-heap`.
