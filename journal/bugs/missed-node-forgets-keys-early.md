# A node that missed a raised retention forgot keys early

**Found by** an independent tester, along with [the raise itself](raised-retention-forgets-keys.md). In the shards that the node led, a late repeat was applied twice.

**Cause.** Each replica went by its own setting, both as a leader and when its store dropped rows.

**Fix.** From format 3 each heartbeat carries the node's retention. The directory stores them, and puts the longest among the nodes that may lead into the agreement, which every node saves.
Leaders and stores go by that, or by their own if it is longer. A lower retention therefore applies once the last node has it. The directory logs a warning while they differ.

**Rejected.** The longest among a shard's own replicas. A shard whose three nodes had all been missed would still forget early.

**Cost.** A few bytes in each heartbeat, and a row for each node. One node with too long a retention makes the whole cluster keep more. A raise takes a few seconds to reach the other nodes.
Journals still go by their leader's own setting.

**Test.** `ExpiryTest.norEarlyBecauseTheLeaderMissedARaise` and `norOnAReplicaThatMissed*`, which failed before. `aLoweredRetention*` guards lowering.
