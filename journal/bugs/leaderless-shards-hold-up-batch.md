# Three shards with no leader held up the rest of a batch

**Found by** an independent tester, by reading, and then shown in the simulation. No release has it.

**Cause.** A batch [asks three shards at a time](held-answer-reorders-batch.md) for results that must be kept, and a shard kept its place while it waited for a leader, for up to 4 s.

**Fix.** It leaves its place while it waits, and queues for one again once a leader answers. Sending it at once then would have broken the bound on memory, since many shards get their leaders together.

**Cost.** None.

**Test.** `LargeAnswersTest.shardsThatHaveNoLeaderHoldUpNoOthersInABatch`.
