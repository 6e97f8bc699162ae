# Dealing connections

## The problem

A node's death at 25,000 checkouts a second, and a tripling of 10,000, both missed their limits. We blamed [cold code](cold-nodes.md), and read each second's p99, each thread's CPU time and the JVM's deoptimisations.
Figures are from three nodes of 4 cores on a machine that ran nothing else, unless they say otherwise. Each is one run, and most runs were cut short after the part that mattered.

## A death at the peak

Three of the survivors' six loops then lead two shards each, which is as much as a loop has at 50,000 a second. They were 85 to 95% busy. Each also served a sixth of its node's connections, while the loop
without shards was 27 to 51% busy. The backlog crowds the driver's connections, it turns to polling, and the polls land on the loops that have least time.

| option | p99 from 5 s after the death, ms | 429s |
| --- | --- | --- |
| Half of the connections on the clients' loop, as before | 2,617; 1,046 | 114,000; 56,000 |
| The same, with no speculation by the compiler (`PerMethodTrapLimit=0`), on a busier host | 11,780 | 752,000 |
| All on the clients' loop | 63 | 0 |
| The same, with the optimising compiler at normal priority | 65 | 3,700 |
| The same as the third, and a loop over 75% busy has the clients' loop make its calls | 62 | 355 |
| **All but 32 for each other loop** | 75; 76 | 2,900; 7,900, with the return |

So the cause was not the 70 to 110 deoptimisations that follow a death. The runs that pass have as many.

With all of them on one loop, small requests would have one core. But quick requests need few connections to keep a loop busy, and sagas need thousands. So a fixed number tells the two apart, and nothing has to be measured.
We considered choosing the least busy loop, but connections are opened before the load comes, and outlive it. The other loops still take more once the clients' loop is short of connections or memory.

It has a price. These are reads a second, in thousands, from one node of 4 cores on a crowded machine, in two runs each:

| connections | before | after |
| --- | --- | --- |
| 64 | 67, 88 | 67, 78 |
| 256 | 118, 138 | 104, 125 |
| 1,000 | 164, 146 | 106, 119 |

## The return

The first shard that comes back still has a slow second or two, in which some starts get 429. That was too few to move the p99 of 30 s, which was 59 ms.
The node then deoptimises 80 to 90 times, often where the training had shown it only its own application's classes. `Tier2InvokeNotifyFreqLog=13` did not help: that second's p99 was 1,059 ms against 1,054.

## A surge

Only the first 0.4 s is slow. We suspected our listener, which takes 16 connections a round, but at most 31 ever waited there. **They waited at the provider**, up to 1,663 of them.
A call on a connection that is not yet accepted frees nothing, so the next call opens another. Pacing new connections might halve that wait, but would delay calls to a service that has slowed down. It was not built.

| option | p99 of the first second, ms | of the surge |
| --- | --- | --- |
| Before | 276 | 201 |
| No speculation by the compiler. Not taken: the loops were 74% busy, against 69. | 143 | 88 |
| Peers' sockets count as full at 2 MiB and not 64 KiB, their buffers are in one class of list, and the clients' loop listens | 183, 216 | 149, 175, in its first 4 s |
| Also all connections on the clients' loop | 128 | 104, in its first 4 s |
| As released, on a busier host | not read | 134 |

A surge was the first time that a write to a peer passed 64 KiB, and the JVM then discarded Netty's compiled writes. On nodes of 2 cores, the third row took the first half second's deoptimisations from
between 11 and 20 to one. At full size the first second still had 12 to 21, so its gain is not proved.

## The search that gave 12,368

We had [suspected](tuning-the-engine.md#the-highest-rate) that the optimising compiler's low priority kept starved nodes cold. The evidence is against that.

- A search ends at 12,368 only if it fails at 16,750, passes at 11,844, and then fails at 14,085 and 12,916. Those come about a minute into the load. On a quiet host the compiler is nearly idle after 22 s.
- The last step cost 510 µs a checkout. Warm nodes take about 680 at 8,375 a second and 390 at 16,750, so that is the warm cost.
- We took a third of each core from nodes of 2 cores. After the warm-up, the compiler used at most 13% of a core in any second of the first step, at either priority.

The p99s of those runs were 90 and 202 ms at the low priority, and 74 and 142 at the normal one. But the machine's own host took far more from the first two, so they decide nothing.
We think that a host which is slow to wake a core delays each of a checkout's many wake-ups, at any rate. We did not reproduce the search, and left the priority alone.

## Other days, afterwards

| day | result |
| --- | --- |
| `power-cut` | It passed twice, with gaps of 6.7 and 6.5 s. The clients' loop starts twice as fast as before, since it has twice the connections. |
| `slow-provider` | It passed, with a p99 of 24 ms. |
| Three fifths of Tidewell's peak | The reminders ended after 9.98 s, against 11.8 before, with every core full. The run still missed a limit, and we did not record which. The checkouts' p99 was within its own, at 164 ms. |
| The flash sale, at 0.4 of its size on crowded nodes of 2 cores | From the decision to undo until resale, the p99 was 18 ms at 2,000 a second, 48 at 8,000, and 81 at twice the capacity. The target is 50. At 8,000, bystanders' p99 was 281 ms, against 100. |

We stopped a flash sale of full size two minutes into its audit, so it gave no figures.

## Nodes of one core

On a crowded machine, at a fifth of the load, `host-death` passed with a gap of 1.9 s. `power-cut` had gaps of 38 and 39 s, and only 55 to 63% finished.
The loop had a quarter of its core for 9 s, and half of it for the next 20, while the optimising compiler took a third. The slow start ends after 3 s, whatever the cores, so 1.2 million requests were then refused.
Stretching it on small nodes is the next thing to try. With all three nodes on one core, `host-death` at a tenth of the load had a gap of 39 s.
