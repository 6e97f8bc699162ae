# A Raft of our own

## The problem

We [chose MicroRaft](replication-library.md) because it alone could be simulated. By 0.1.0 we had replaced its sender, flow control,
timers, snapshots and membership changes, and held what was left by a cast to its internal class, a private method called through
reflection, a clock that ran ten times too fast, and forged acknowledgements. That took 558 lines. The library still granted votes and
matched logs, but its own tests no longer said anything about how we used it. And the next change, [leaving a member
out](leaving-a-member-out.md), alters exactly the part that it still did: whose votes count.

## Options

The library figures are from the earlier comparison, each through its public API, at 96 groups with one entry in flight.

| Option | Commits a second | CPU for each | Verdict |
| --- | --- | --- | --- |
| Ratis | 3,900 to 5,300 | 2,100 to 2,600 µs | Its own threads and clock, so no simulation. |
| SOFAJRaft on our log | 8,100 to 8,300 | 880 to 1,120 µs | The same. |
| MicroRaft with a blocking store | 25,000 to 28,000 | 230 to 260 µs | A thread for each group, time-outs in whole seconds, and no way to add the restart guard. |
| MicroRaft as we held it | 56,000 to 64,000 | 45 to 56 µs | The state that we wanted to leave. |
| No library; the comparison's floor | 65,000 to 92,000 | 25 to 36 µs | Chosen. |

`Raft` and `RaftLog` replace the wrapper and the class that drove it. The tests of elections, commits, restarts and catching up passed
on the first run, but for the one that counted frames. Nothing stored changed: the log never held MicroRaft's types. We did not keep the
library as an oracle in tests, since the storm's invariants and the model check the same things directly.

## The cost of a commit

At light load a commit's cost is its wake-ups. In 0.1.0 it took four frames and three syncs. The commit index already travelled with the next entry.

| Option | Frames for each commit | Verdict |
| --- | --- | --- |
| Send to both followers at once | 4 | The commit waits for the quicker of two, which hides a pause in either. |
| Send to one, and to the other only when that fails | 2 | The third copy falls far behind, a failover has to catch it up, and nothing measures it. |
| Send to the quicker at once, and to the other every 8 entries, 128 KiB or 20 ms | 2.0 to 2.3 in `CommitTest` | Chosen. |

The leader keeps an average of each follower's time to answer. It swaps them when the other is clearly quicker, or when the first has
kept it waiting for twice the other's time. That one rule is both the choice and the hedge. It is checked in each round of the loop and
has no timer, since a timer would bring back the wake-up. So on an almost idle loop a stalled follower can cost one tick of 20 ms.

Because the slower follower usually lacks the last entries, it can't win an election. Its pre-vote would have cost the other a turn of
50 ms, so a voter that refuses for its better log now campaigns at once.

`checkout.json` at 500 a second, on three nodes of 4 cores, alternating the commit before with this one. The machine was busy with other work, so the waits are noisy.

| | CPU for each checkout | p50 | p99 |
| --- | --- | --- | --- |
| MicroRaft | 6.83 and 6.73 ms | 10.8 and 9.7 ms | 28 and 33 ms |
| Our own, with gathering and ReadIndex | 6.10 and 5.83 ms | 9.2 and 7.3 ms | 43 and 17 ms |

That is 12% less CPU. We had hoped for more, with nearly half of the frames gone. The three changes were not measured apart on real processes.

## Reads

A read used to wait for an empty entry to be synced on two disks. Now any batch that changes no row waits only for a follower's answer to
a later message: two frames and no write. A lease would save those too, but no clock may decide ownership.

We missed that quotas were counted by the batch's number, which only logged batches advance. Seed 413 had a shard refuse every read for
two minutes, because its quota was never renewed. `Rows.seals` now counts all batches.

A follower answers in order, after its pending syncs, so a read can still wait for a follower's disk while writes are in flight.
