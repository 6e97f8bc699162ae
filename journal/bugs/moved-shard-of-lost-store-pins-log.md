# A shard that moved away while its store was lost kept its node's whole log

**Found by** an independent tester. A node lost `stores`, and stayed down until its replicas had been rebuilt elsewhere. Its log then grew to 62 MiB against a `retainedLog` of 4, with the node steady.

**Cause.** A node dropped only the replicas that were open, or whose stores it had found. This one had neither, so nobody cleared its entries, and they were neither trimmed nor relocated.

**Fix.** A node finds a replica by its store or by its entries. Dropping one also waits for its log's clearing to be synced before it deletes the store, so that [no crash looks like a loss](../lost-files.md#no-false-alarms).

**Test.** `DroppedReplicaTest`.
