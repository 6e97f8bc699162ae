# After an overload

## The problem

A cluster should be normal within 30 s of an overload's end, by itself. Two cases were known to miss that: clients that poll, and survivors whose third node has returned.
The runs below are of three nodes of four cores, on a machine whose other cores were crowded. Only the first was audited. "Normal" means that nothing is refused and the driver has stopped polling, by the nodes' metrics.

## Clients that poll

The driver polls once three quarters of its connections are in use, and queues what it can't send.

| usual load, checkouts a second | burst | started a second while it polled | normal, s after the burst |
| --- | --- | --- | --- |
| 32,000 | 2.2 times, for 8 s | 40,000 to 45,000 | 21 |
| 39,000 | 1.7 times, for 4 s | 44,000 to 54,000 | 10 |

We had expected polls to feed on themselves. They did not: there was about one for each checkout, and the time was what the driver's backlog needed at that rate. So an overload should last only if the usual load is more than the cluster can do with polls. We did not run such a load, and changed nothing.

A poll costs a second HTTP request, and a read of its saga's row. That took 7 to 9% of two shard loops, mostly in RocksDB, since the cache keeps no sagas. Caching the outcomes for which nobody waited is the next thing to try.

## Survivors

One node was killed for 12 s under 32,000 checkouts a second, of which two could start 26,000 to 33,000. It then needed 4 s to open its port, 8 s to catch up and 15 s to train, while the others refused thousands of requests a second.

A cold node [claimed early](warming-up-by-load.md) only from a leader that stood in for two nodes. We deleted that condition, so it claims from any leader that is congested.

| s after its port opened, in two runs each | before | after |
| --- | --- | --- |
| It led its first shard | 21; 23 | 14; 13 |
| It led all three | 32; 31 | 24; 24 |
| The cluster was normal | over 34; over 32, when the load ended | 24; 33 |

We had feared that a cold leader would lower the whole cluster's rate. It did not, though its own shard refused starts for some seconds, as it does after the training too. One run of `restart-at-peak` with the change had p99s of 114 and 98 ms in its two periods, against a limit of 100.

**Counted from the restart, one run of two still missed 30 s.** What stands in the way is the 8 s of catching up from congested leaders, and 4 to 7 s of proof between claims. Nodes of one or two cores, whose code stays cold for longer, were not measured.

## A death on a crowded core

`host-death` at a tenth of its load, with three nodes on one core, had gaps of 4 and 33 s in one run. The takeover was not the cause: the logs show all nine shards led within 0.7 s of the first death. Those cold nodes were overloaded before any fault, and sent the provider 36 calls a second for 300 checkouts.
The first node also took 9 s to start, so it was still down when the second was killed.
