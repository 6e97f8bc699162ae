# Beside a zone of one node, no shard could split

**Found by** us, while tightening `RebalancerTest`'s bounds after [the rule for zones](growth-loses-zone-tolerance.md).

**Harm.** With a third zone of one node, shards did not split as the cluster grew.

**Fixed** with [absent-spare-crowds-zone](absent-spare-crowds-zone.md). `RebalancerTest` has the case. No independent tester has tried it.
