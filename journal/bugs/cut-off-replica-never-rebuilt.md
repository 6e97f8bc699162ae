# A node that reached one peer kept all its replicas

**Found by** reasoning, as the price of [not rebuilding nodes that a peer hears](../directory.md#unheard-is-not-dead). Its other shards stayed at two copies.

**Cause.** The directory judged nodes, and what is lost is a replica.

**Fix.** From format 3, each leader reports its quietest follower, and for how long that has been silent. After `rebuildAfter` that one replica is rebuilt, whatever is heard of its node. A mass loss still holds it back. This also covers a replica whose disk is stuck or unreadable on a node that reports.

**Cost.** A link that stays cut now causes copying.

**Test.** `HealingTest.aNodeThatReachesOnlyOnePeerHasItsOtherReplicasRebuilt`.
