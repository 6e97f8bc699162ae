# A node leaves, and returns

Runs on [separate machines](separate-machines.md) showed three faults: a killed host left a gap of 2.7 to 5 s, a restarted node
caused gaps of 0.5 to 1.8 s, and a node that needed snapshots held checkouts' p99 at 2.5 to 8 s for a minute. None of the fixes
below has been run there. Each figure is one run on one machine, or is simulated.

## The gap: bystanders never gave up on the dead node

Three nodes had gaps near 1 s, and six had up to 5. The difference is that among six, half the nodes hold no replica of a given
shard, and see nothing of its election. Their gateway doubted a leader only after 1.2 s of silence. But each refused
connection made it send the request again, to the same node, which restarted that clock. So a node that was *known* to be dead
was waited for longer than one that was merely silent, unless a channel happened to correct the belief.

`ReturnTest` kills one of six simulated nodes, and sends a call to each of 36 shards through each survivor.

| | connections refused | silence |
| --- | --- | --- |
| Before | 18 of 180 calls failed, after 4 s | All answered within 1.23 s |
| After | All answered within 0.17 s | The same |

A broken connection now moves the belief to another replica. That alone would not do, as the replica may still name the dead
leader. So for 1.5 s after losing touch with its leader, a follower names *itself*, and the sender stays and asks each tick.
The two changes were not measured apart. Having each new leader tell every node was ruled out: it costs the size of the cluster.

Six real nodes with 36 shards then had a gap of 866 ms when one was frozen, under 6,000 checkouts/s.

Another suspect was the takeover itself, since a follower must unpack up to a checkpoint's worth of batches before it can
lead. That was not timed. The whole gap at a kill under 10,000 checkouts/s is 321 ms, so it is not the main cause at that load.

## Restarts: who decides when leadership goes back

The leader used to hand a shard back 2 s after the preferred replica looked fit. All of a node's shards therefore arrived at
once, in the interpreter, and perhaps while its other replicas were still copying. A longer delay would not help, because a
follower runs none of a leader's code. Now the returning node claims them, one at a time, since only it knows how it is doing.

| `bench restart`, 5,000 checkouts/s | failed requests | longest gap | checkouts' p99 |
| --- | --- | --- | --- |
| Claims one at a time, and a second's notice before closing the port | 53 | 289 ms | 199 ms |
| And a rehearsal, and a checkpoint before each claim | 0 | 154 ms | 90 ms |

In the first run the worst second after each restart was that of the first claim, with a p99 of 0.5 to 1.1 s. One shard's load
is enough to swamp cold code. Pacing of outside calls was also rewritten between the two runs, so the gain is not all from these.

| Way to warm a leader's code | Verdict |
| --- | --- |
| The JVM's ahead-of-time cache | Needs a training run for each application's class path. |
| Run real requests on a follower, and drop the results | Runs the application's handlers where nobody asked, and reaches only a saga's first step. |
| Lead briefly, and hand back | The first attempt stalls just the same. |
| Run a built-in application on two leaders with no log or network | Chosen. 1,500 sagas take 1.4 s of one thread. The application's own handlers and the HTTP caller stay cold. |

## Snapshots: the limit was for each shard

Each snapshot was held to 80 MB/s, but 18 ran at once, on the connections that carry every other shard's commits, while the node
began to lead the shards that were done. A node now fetches one at a time, and claims nothing until all are level. `bench rebuild`
copied nine shards, about 1 GB, in 13 s under 10,000 checkouts/s, with a p99 of 45 ms. The old code was not run in that scenario.

A snapshot that a shard needs for its quorum waits its turn like any other. Catching up from the log is not limited.

## Growing to 60

The first run of `bench grow` kept every promise and had no gap over 1.04 s, but checkouts' p99 was 7 to 10 s from 12 nodes to
48. It ended when shards became too quiet to be paced at all, which pointed at the pacer and away from moves and splits.

A split's pause counts as an outage, and starts a recovery, in which a shard may call at 1.38 times its normal rate. At 10 calls
a second that rate is a noisy guess, and a low guess leaves a backlog that prolongs the recovery. The way out was five seconds in
a row of higher demand, which noise rarely allows. The least of those seconds is now corrected by one standard deviation.
The second run's p99 over those stages was 2.7 to 3.6 s. What is left was not traced; the normal rate is still a median of
only three seconds, and a planned pause still starts a recovery.

## With 43 million objects

At 80 MB/s, an empty node took 11 s for each of its nine shards under 20,000 checkouts a second, with a p99 of 117 ms. We raised the rate to 120 MB/s,
which shortens the time with two copies: 79 s, and a p99 of 195 ms. The scenario's wait for health now grows with the data.

Taking the shards back had a p99 of 120 ms in the first of those runs, and 2,245 ms in the second. Three more runs, on a slower machine:

| checkouts a second | copy | p99 while copying | p99 of the 15 s in which it takes its shards back |
| --- | --- | --- | --- |
| 20,000 | 11 GB in 233 s | Overloaded: two nodes could not carry that rate | Overloaded |
| 10,000 | 16 GB in 149 s | 144 ms | 324 ms |
| 10,000, on a busy host | 16 GB in 159 s | 174 ms | 2,638 ms; 213 ms over the copy and these together |

We had suspected cold caches, and then the calls' slow start. Reads only went from 25 to 35 µs. What is cold is the code, despite the
rehearsal: from the first claim the compilers use two cores for 5 to 8 s, and the loops wait 700 to 1,200 ms a second for a core. In the second run, the first shard
kept the others waiting for about 250 ms, which they took for an outage.

That does not explain waits of seconds. In the third run 4% of the checkouts were slow, whatever their items, and their waits fell in
clusters at 1.4, 2.6, 3.9, 5.2 and 6.6 s. Those are rounds of `Retry-After`, so their starts were refused, again and again. The likely source is
[admission](speed.md#overload): a batch takes a quarter as many starts once the queue stands, and a cold leader commits too seldom for that to keep up.
We did not log the refusals. The full quota for a leader's first ten seconds did not help: on four small machines, with 2-core nodes and 2,500 checkouts a second,
those 15 s had a p99 of 416, 1,073, 1,606 and 930 ms with it, and 303, 1,442, 518 and 598 without. So this is not fixed.
