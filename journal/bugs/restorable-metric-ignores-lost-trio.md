# "Restorable up to" left out the shards that were lost

**Found by** an independent tester, in a browser. When one trio of two was killed, the console's time kept ticking. It passed 11 deposits that no restore could reach.

**Cause.** Each node spoke for its own shards, and one with none gave the present. The console and the alert each took the least over the nodes that answered, so a shard with no live replica counted for nothing.

**Fix.** `Restorable` is the one definition. Each node reports its replicas' rows to the directory's leader once a second, and is told the time. That moves only when the reports cover every hash.
Reports are facts about the past, so a stale one does no harm, and the rule that left out a lagging replica is gone. Every node gives the cluster's figure, or 0 while it knows none. The console and the alert take the greatest.
Nodes report the time that they know too, so it outlasts the directory's leader.

A series for each shard would have needed no request. But Prometheus forgets a dead node's series, and the console would have had a second definition.

**Cost.** One small request a second from each node, and a figure that lags up to 2 s more. During the roll from 0.6.0, new nodes may give 0.

**Tests.** `ArchiveTest#aShardThatHasLostEveryReplicaHoldsTheClaimBack`, `deploy/monitoring/alerts-test.yml`, and `checks/finds/restorable-metric-ignores-lost-trio`. The seeds' drill uses the same class.
