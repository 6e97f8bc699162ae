# One pace for background work

## The problem

Each background job had its own throttle, or none. Snapshots ran at 120 MB/s, a lagging follower got 5 MB/s or else everything, uploads rested ten times as long as a read took, and
a backlog of calls went as fast as its service allowed. We added `skald bench copy`, `backlog` and `upkeep`, and `--load` for `nine-oclock`, and ran them before changing anything.
These are single runs on nodes of two cores, at 70% of a capacity of about 18,000 checkouts a second. Three clusters shared a quiet machine and its disk.

| | p99 just before, ms | p99 meanwhile, ms | it took, s |
| --- | --- | --- | --- |
| A fourth node joins | 163 | 16,450 | 38 |
| A dead node is rebuilt | 178 | 9,896 | 40 |
| 2 million reminders, and a death | 130 | 15% did not finish | 113 |
| An erasure pass, with `eraseWithin` of 400 s and a capacity of 8,900 | 100 to 170 | 381 | |
| A backup to a folder, likewise | | 496 | 39 |

## The causes

| trouble | what we had guessed | what it was |
| --- | --- | --- |
| A rebuild | The copy's rate | That. Its bytes pass through TLS on the loop, and a node of two cores has one loop. |
| A join | The same | Mostly not. With copies at 10 MB/s the p99 was still 18 s. [See below](#a-node-that-joins). |
| A backlog after a death | The weights of outcomes and starts | In part. Calls are marked outside the scheduler, as fast as the pacer allows. A spilled saga's outcome then takes about 250 µs of the loop, and is urgent. |
| Late reminders | A firing's cost | The floor. It was a twentieth of the time in *turns*, and a full loop spends most of its time on sockets and commits. |
| Erasure | It ignores congestion | It already ran at the least rate that met its deadline: 34 s of the 40 allowed, on 11% of a core. |

## The mechanism

| option | verdict |
| --- | --- |
| Rest in proportion to the time that a piece took | Uploads did this. A piece's time includes its waits for busy loops, so a copy would pay twice, and fall to about 1 MB/s. Removed. |
| A rate that is a function of the loop's busy share | Batches grow with the load, so a loop looks nearly full long before it is. Only the starting rate comes from it. |
| Stop while congested, and otherwise go flat out | A backlog's outcomes come a round trip after its calls, so each burst would be too large. Not built. |
| **Raise the rate while live work seldom waits, and cut it when it does** | Chosen (`Pace`). It needs no model of what a byte or a call costs. |

The signal is the host's share of time with work over 10 ms late, or with a sync over 20 ms late. The rate is steady at 8%. It rises only while it is what holds work back.
A snapshot is paced at both ends with no new message, since the receiver delays its pulls and the sender its chunks. A congested learner answers late, which slows a leader that sends it one piece at a time.

Work that flows can't be held to a fixed floor, or it would never end. So a follower and the archive are always sent the log faster than it grows, and a call that joins a backlog earns it a turn.

Index fills, schedules and other bulk work run on the loop, where the scheduler can charge them exactly. They keep strict priority, which needs no feedback. Their floor now counts all the loop's time.

**A wrong step.** We first sent every lagging follower one piece at a time. A storm's seed with slow disks and far links then did not catch up in 15 s. An idle log now fills the window again.

## A backlog

On nodes of one core at 2,400 checkouts a second, a node died with about 180,000 sagas waiting for the provider. These are one survivor's figures, in one run each on a crowded machine.

| in the 25 s after it had taken over | before | after |
| --- | --- | --- |
| Starts accepted a second, of about 1,600 offered | 55 to 600 | 1,400 to 2,700, with clients' repeats |
| Old calls a second | 2,500 to 3,100 | 300 to 500 |

The backlog lasts several times as long on such a node. We did not make a spilled saga cheaper, which would shorten it.

An audited run with 46,000 sagas on the node, at 1,800 a second, finished every new checkout and undid no old one. It drained in 193 s, and the provider's busiest second was 1.51 times its normal rate.
From 10 s after the death, the p99 was 67 to 165 ms. But some checkouts of the first 10 s were held back behind the whole backlog, and took 196 s.

## Late schedules

Two survivors of three, at 70%, have no spare time. Two million reminders need about 25 s of a loop, so they can be on time only if checkouts are refused.
A schedule that is 10 s late is therefore owed half of the loop. We first began at 5 s, but that would cost checkouts in a burst that spare time alone ends within the promised 10 s.
It ends at 60 s, and leaves out intervals that can't keep up, so that no application loses half its capacity for good.

Owing it the time was not enough. In a simulated flood, overdue schedules got 10%, since a round's turns are cut off at 1 ms however long its sockets took. Their further slices now lengthen the round, and they got 41%.
Those slices wait while anything urgent does.

With the 5 s rule, a million reminders and a death on nodes of one core ended after about 23 s.

## A node that joins

A newcomer had no replica whose log could show that the cluster was busy, so it never warmed up. And a move's founder asks no peer whether that is warm, so it stood for election though it was cold.
It led a shard 12 s after its start. With both mended, the p99 of a join on nodes of one core fell from 18 s to 3.7 s, though at 1,500 checkouts a second against 1,800.

## Erasure

A pass's floor is now what is left over the time that is left, and an idle node goes up to four times as fast. That helps only if the pass has a quiet spell.
We did not let it probe for the highest rate, since that would add waits on a half-loaded node for no gain. Its half of a period can't be stretched: a snapshot from a peer that has not erased yet uses all the rest of `eraseWithin`.

## What an independent tester found

| question | answer |
| --- | --- |
| Are sagas with short deadlines held behind day-long ones? | Yes. A line was judged by its first call, and none of 500 such calls had gone when they could have. |
| Do undos never yield? | A cancelled saga's call that was in doubt did, and its undos waited for that. |
| Does the archive lose at most 3 s? | No. A new leader's first read waited behind its node's other copies. With 96 MB of those booked, the archive was 6 s behind. Its first 16 MB now never wait. |
| Does everything end at the floor? | 150 seeds passed with every pace held at its floor. Their shards are small. |
| Does erasure meet `eraseWithin`? | By reading, yes: congestion only takes away its lead. |

Calls that can't wait now pass a line that yields. Ordering lines by deadline would change stored keys, and moving patient calls aside would rewrite each row.
So the line is searched instead, 16 rows for each call that it makes, and again after a minute. A call that joins it goes itself, where it used to earn the oldest a turn.

`CatchUpTest`'s case of pacing now congests its leader, as the new rule requires, and asserts what it did. The two cases that left `CutFilesTest` tested only the removed rest. No test shows that an upload's bytes count fourfold.

### A join, again

This is one run of `skald bench copy --cpus 4:5:6:7 --customers 300000 --rate 1300`, on a machine so crowded that only the order of sizes counts. The newcomer was given nothing until it was warm.

| while | p99 of each 6 s, ms |
| --- | --- |
| Nothing happens | 322 |
| The newcomer trains | 212 to 299 |
| Three shards split, and the backlog of that drains | 16,056, falling to 3,473 over 36 s |
| Replicas move | 303 to 1,409 |

So the splits are the cause. Within a second of the first two, the median of *all* checkouts was 1.7 s, which a pause of two shards in nine can't explain.
The JVM's log showed that each node discards compiled code, `Shard.receive` and `Worker.dispatch` among it, since the training had never split a shard. It now does.

| after two splits, on each of three nodes | before | with a split in the training |
| --- | --- | --- |
| Deoptimisations in about 20 s | 97, 90, 46 | 46, 66, 29 |
| Compiling in the next 10 s, s | 3.0, 3.2, 2.1 | 2.2, 2.4, 2.0 |

Those are single runs too, and their waits were spoilt by other work. Deoptimisation has been [blamed wrongly](dealing-connections.md) before, so it may be only a part.

A move held all of its shard's calls until the slowest answer came. It now passes answers on, as a hand-over does, to every member of the next group. With answers of 4 s, under 3 calls wait where about 20 did.
Our first version left them all in doubt when the newcomer was elected: a learner turned the first frame away, and then led before the second came.

## What is left

- The first table has not been measured again on nodes of two or four cores. On nodes of one core that shared theirs with the driver, a rebuild's p99 was 463 ms at 1,800 checkouts a second, and 201 ms at 1,500.
- By the costs above, 2 million reminders on two survivors with one loop each still need about 35 s.
- A join still misses its 250 ms, and has not been measured since the training splits a shard. A split holds its shard's calls, spills its sagas and empties its cache. A join could move whole shards first, and split one at a time.
- A call that waits 5 s for its service's ceiling becomes old, and then waits behind the whole backlog. That was [mended later](backlogs-by-deadlines.md#an-inherited-backlog) for a backlog that its leader has inherited.
- A host that is congested for other reasons copies at the floor, even if the copy would relieve it.
