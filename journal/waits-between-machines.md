# Where a checkout's time goes between machines

## The problem

At Tidewell's peak on twelve hosts, checkouts' p99 was 145 to 264 ms against a target of 100, with the hosts a third to a half
idle. We had not traced it, and assumed that the wait for the batch in flight was the thing to remove.

## The trace

A temporary build kept a histogram for each leg, and could change its settings every 10 s. Twelve 8-core hosts had 4 loops and 4 shards
each, under 25,000 checkouts and 200,000 events a second. The shop was small, the provider took a constant 300 ms, and these runs were
not audited. One host, in the best period that we saw:

| ms | p50 | p90 | p99 |
| --- | --- | --- | --- |
| Writing and syncing the log | 0.1 | 0.3 | 0.6 |
| A round of a loop | under 0.1 | 0.2 | 0.6 |
| A round trip to a peer | 3.2 | 5.6 | 11 |
| A commit | 3.0 | 4.6 | 6.6 |
| From a turn to its commit, with the wait for the batch ahead | 5.1 | 8.0 | 11 |
| The wait of a bundle's first frame | 1.2 | 1.9 | 2.6 |
| A call, beyond the provider's 300 ms | 4.6 | 8.5 | 39 |
| **A checkout, at the client** | **67** | **93** | **122** |

It is nearly all network. The p99 belongs to the tenth that is declined: eight commits, ten hops between nodes, and a round trip each to
the client and the provider. That is 15 round trips, or 48 ms before any wait, and a cart waits for its slowest line twice.

Ten minutes later the same machines and settings gave 97, 140 and 195. Four hosts were having their cores stolen, and on the worst a
turn took 12, 22 and 36 ms to commit. A declined checkout whose saga lives on one slow host of twelve is nearly 1% of all, so that
host sets the p99.

These machines reach each other through tunnels in user space, which cost by the packet. A round trip took about 3 ms at 15,000 to 20,000
packets a second each way, and 7 to 11 ms at 24,000. Commits and bundles go as often as they can at any load, so half the load made
nearly as many packets, and much the same waits.

## What we tried

Each row is compared with the periods or runs beside it, since the machines drifted by more than any change did.

| change | a checkout's p50 and p99, ms | beside it |
| --- | --- | --- |
| Two batches in flight, 1.5 ms apart (`02cd5ac`), at half the load | 65, 134 | 65, 135 |
| The same at the full load | 96, 197 | 95, 193 before, and 86, 162 after |
| No bundles: each loop writes to each peer | 91, 160 | 72, 127 |
| A third of the wait between bundles | 79, 138 | 69 to 72, 127 to 133 |
| Receipts every 100 ms rather than 20, and delayed TCP acknowledgements | 69, 133 | 71 to 72, 127 to 130 |
| Three loops and shards a host | 85 to 97, 168 to 193 | 95 to 100, 183 to 259 |
| Two | 83 to 92, 183 to 230: a slow host's loops were full | 69 to 72, 127 to 133 |
| Six hosts | 128 to 139, 229 to 249 | 85 to 97, 168 to 193 |

**A second batch in flight gave nothing.** It cut the wait for the batch ahead from 1.8 ms to 1.0, and its packets added 0.5 to every
commit and 0.6 to every round trip. It passed 300 seeds, and should pay where distance rather than packets makes the round trip, as
between regions. We had no such network to measure, so it stays in history.

The simulated provider's collector stops it for 25 ms each second, which is the 39 ms in the first table. ZGC removed the pauses and made the
calls slower, since that machine's tunnel was nearly full.

## What might work

| idea | why not yet |
| --- | --- |
| Connections that carry frames both ways, and a prompt append to one follower only | We reckon 14,000 packets for 20,000. Two loops made that few, and their round trips were no shorter. |
| Moving leaders off a slow host | It would help with one such host. Here there were four, and they changed by the minute. |
| Running steps on messages that have not committed, with one barrier before each outside effect | About half the round trips, on paper. One leader's death would then roll back other shards, which gives up their independence. |
