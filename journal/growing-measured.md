# Growing, splitting, rebuilding and restarting, measured

These figures were taken for release 0.1.0. Replication, pacing and the routes between nodes have been redesigned since.

## Splitting

| cost | size |
| --- | --- |
| Pause for the lower half | Median 87 ms, longest 180 ms. |
| Pause for the upper half | Median 209 ms, longest 398 ms. Requests wait, and messages stay in their outboxes. |
| Calls to services under way | Made again under their keys, as after a failover. |
| Disk | The halves share files at first, and can come to hold twice the space. Each removes the other's rows in the background, at up to 25,000 a second. Journals, clients' keys and ended sagas stay in both until they expire. |
| Memory | Buffers are sized for `3 × shardsPerNode` replicas a node. If you split beyond that by hand, raise the setting. |

The pauses are the slowest read of each half in 12 splits, under 10,000 checkouts/s, with three nodes of 4 cores on one
machine and about 110,000 seeded objects. No request failed. Checkouts' p99 was 257 ms over that run, which had a split every 2.7 s.

## Rebuilding and restarting

| `bin/skald bench rebuild`: a node dies, and returns empty | three nodes of 4 cores, 10,000 checkouts/s | six of 2 cores, 36 shards, 6,000/s, `--silent` |
| --- | --- | --- |
| Gap in service at the death | 321 ms | 866 ms |
| Wallets stored | 5 million (about 1 GB a node) | 2 million |
| Healthy again after | 16 s | 8 s |
| Checkouts' p99 while it copies; until it leads again | 45 ms; 61 ms | 79 ms; 69 ms |

| `bin/skald bench restart` | three nodes of 4 cores, 5,000 checkouts/s |
| --- | --- |
| Time for each node | 13 s |
| Failed requests, with health checked every 200 ms | 0 |
| Longest gap in service | 154 ms (102 ms before the restarts) |
| Checkouts' p99 | 90 ms (69 ms before) |

Each column of these two tables is one run on one machine, with the nodes pinned by `--cpus`. A gap is the slowest write to any probe object.

![Throughput, waits and gaps while three nodes restart](../docs/plots/restart.svg)

## From 3 to 60 nodes

```sh
bin/skald bench grow      # about 4 minutes on 20 cores, and up to 45 GiB
```

This doubles a cluster of real processes again and again on one machine, under 300 checkouts/s and a mix of events, reads and
reminders. A fault strikes during each rebalancing. Then a node stays dead until its replicas are rebuilt (`rebuildAfter` is
20 s), and returns. Each node has one loop, 768 MiB and only the quick compiler, so the waits say little about speed.

| nodes | shards | fault | settled after | longest gap | checkouts' p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| 6 | 18 | killed | 24 s | 197 ms | 7 / 261 ms |
| 12 | 36 | paused | 32 s | 838 ms | 16 / 2,654 ms |
| 24 | 72 | emptied | 33 s | 365 ms | 44 / 3,604 ms |
| 48 | 144 | an old disk | 41 s | 693 ms | 84 / 3,097 ms |
| 60 | 180 | restarted | 26 s | 619 ms | 85 / 758 ms |
| 60 | 180 | stays dead | 21 s | 125 ms | 36 / 169 ms |
| 60 | 180 | returns | 11 s | 141 ms | 45 / 158 ms |

The audit found every promise kept, over 58,451 checkouts, 233,700 events and 5,933 reminders, none of them refused. No node
ended with more than 4% over an even share. Most shards pace their calls to the provider while shards split and move, which
probably makes the long p99s.

![Throughput, waits and gaps while the cluster grows](../docs/plots/grow.svg)

Splits and rebuilding have been run across machines. Adding nodes has not, nor with shards of more than a few megabytes.

## Cost against size

```sh
bin/simulate --scale 10,30,100,300,1000 --plot docs/plots/cluster-size.svg    # about 6 minutes and 8 GB
```

These figures are **simulated**: one loop and four shards a node, over 3 virtual seconds. The load is 5 checkouts a second for
each node. Each run then kills 1% of the nodes, cuts one off, adds as many as it killed, waits for the rebuild, and audits every
checkout.

| nodes | frames sent a second: idle | loaded | peers dialed: idle | loaded | heap, MB: idle | loaded | checkouts audited |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | 160 | 454 | 9.0 | 9.0 | 1.6 | 2.0 | 300 |
| 30 | 166 | 527 | 10.9 | 14.0 | 1.6 | 2.1 | 900 |
| 100 | 164 | 567 | 11.4 | 21.0 | 1.7 | 2.2 | 3,000 |
| 300 | 164 | 573 | 11.7 | 34.0 | 1.8 | 2.3 | 9,000 |
| 1,000 | 164 | 573 | 11.8 | 59.2 | 2.1 | 2.7 | 30,000 |

![A simulated node's messages, peers and memory against the size of the cluster](../docs/plots/cluster-size.svg)

They are means for one node. Among 1,000 idle nodes, none sent more than 390 frames a second or dialed more than 67 peers,
though the directory's leader answers every node once a second. The heap includes
the simulated disks and the map, which grows with the cluster, but no sockets or caches.
