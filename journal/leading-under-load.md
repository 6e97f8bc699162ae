# Leading under load

## The problem

After a dead node's return at 25,000 checkouts a second, the p99 was 250 to 660 ms, against 66 to 112 on 0.4.0. One survivor of a death took all its shards. A returning node claimed by the clock,
was swamped, and was then found slow. In a rolling restart of 468 one-core hosts, 74 of 143 were found slow 3 to 6 s after their ports opened, with no idle time left.

"Quiet" figures are from a machine of 32 cores that ran nothing else. **Each is one run.**

## The regression

We found it by reading, and did not bisect. Since 9704f329, a hand-over held every new call until the last answer had come. The slowest of some 300 calls takes about half a second, and three shards went back in 30 s.
That is over 1% of the checkouts. A slow host also kept its shards for that much longer.

| option | verdict |
| --- | --- |
| Don't wait | A plain decline is left in doubt, which is the bug that the wait mended. |
| Wait only if a repeat would be harmful | Nobody knows beforehand whether a refusal will be plain. |
| Pass the raw answer on | Another build might misread it, and `Http.Response` can't list its headers. |
| The former leader reads the answer, and passes on how the attempt ended (chosen) | The successor leaves its inherited calls alone while it hears from that node. It takes an ending only for a call that still has the very same mark. |

[This was rejected before](bugs/split-discards-answers-of-calls.md), because the successor would already have repeated the call. It need only wait. Safety rests on the mark, and a lost frame costs what a crash would.
Undos, retries and actions with code of their own are still waited for, but first attempts pass them meanwhile. Splits and moves still hold everything.

Reading also showed that a slow node recovered whenever the peer that it was compared with restarted. It then claimed its shards, and earned a second verdict. Such time now counts for a tenth.

## One measure of load

A loop's busy time is a poor measure alone, because batches grow: at the peak, a loop is 60 to 70% busy with one shard and 90% with two. So `Load` also has the share of time in which work waits over 10 ms.
A share, unlike a mean delay, can't be swung by one pause. A flood to one object is left out: it would swamp any leader, and hand-overs took its neighbours' p99 from under 35 ms to 524, in the simulation.

## The rule

A follower claims, one shard at a time, while it has room. A leader with too much to do sends offers. The halving gaps of 3 s, the recall and the slow host's own memory of verdicts are gone.

- **We did not change the order of candidates.** A leader sends entries to its quicker follower first, so that one has the longer log and should win whatever the order.
- **Evenness counts the hashes that a node leads in others' place.** Counting all that it leads would undo the directory's placement by load and by speed.
- **A congested loop's turns understate its demand.** Our first rule asked only whether the follower could add those turns, and two stand-ins passed a shard back and forth. The follower must now also be quicker than the leader, or be left with less.
- **Two followers claimed two shards at once,** where one was enough. A node now takes its turn at relief when it accepts a claim, and not when it hands over.
- **A node takes its own shards first.** It once relieved a peer of that peer's own shard, which went back 4 s later.
- **The proof goes by the worst loop.** By each loop's own load, a cold node took its second and third shards while the first still had a p99 of 1.2 s.

## Cold code

Hosts among hundreds log 0.2 MB a second, and only 2 MB made a node warm up. That threshold now falls with the cube of the cores. Three crowded one-core nodes took 250 checkouts and 2,000 events a second, and the runs alternated:

| | the return's worst second, ms | 429s | it led again after |
| --- | --- | --- | --- |
| Before | 5,200; 5,300 | 2,000; 5,600 | about 7 s |
| After | 140; 236 | 0; 319 | 27 s |

We blamed the first shard's slow second on deoptimisation. But only about 30 methods are discarded then, and with no speculation (`PerMethodTrapLimit=0`) that second's p99 was still 1,179 ms.
Two thirds of the loop's compiled time was in C1's code, since 15,000 requests barely reach C2's thresholds. So the training now runs until the compilers are quiet.
That second was then 1,149 ms, so **its gain is not proved**, and it delays the return by 4 s.

## Results, quiet

| workload | p99 of its periods, ms | verdict |
| --- | --- | --- |
| `restart-at-peak` | 74, 62 | Passed, with 9,100 refusals. |
| `slow-host` | 34, 29, 27 | Passed. |
| One of five is slow throughout, and two others restart in turn | 49, 50, 52 | Passed, with 164 refusals. |
| `power-cut` | 32 | Passed, with a gap of 6.5 s. |
| `bad-disks`, on nodes of three cores | | Too slow, beside a driver of one core that was saturated. So was a run with everything on four crowded cores. No promise broke. |
| `host-death` and `dead-then-restart`, on nodes of three cores | 57, for the second | Passed. The survivors were even 4.6 s after the first death. |

## What stands in the way

**Two nodes of three can't carry 70% of what three do flat out.** They refuse work until the third leads, however gently it returns.
In `skald bench return`, on two cores and on four, the node did not lead all its shards within 60 s. Those two runs shared the machine, and ran out of time before their figures, so we don't know why.
On one core each, with overloaded survivors, it led its three shards 37 s after its start, of which 22 were the warm-up. Service was normal 7 s later.

**A restart of all nodes, on two cores each, was not normal after 33 s** at 8,300 checkouts a second. Nothing is served for 7 s. At 70%, that backlog needs 16 s more even of warm code.
C2 needs over 13 CPU-s, and gets 0.4 of a core beside the loops.

| option | p99 of the second that began 31 s after the start, ms |
| --- | --- |
| As it is | 5,022 |
| Less profiling while C2 has a queue (`Tier3DelayOn=1`) | 5,030 |
| C1 alone | 5,202 |

So neither helps, and we left `Retry-After` alone: the clients that it sends away are the backlog. Serving the newest starts first might make new checkouts normal sooner, and was not built.

## An independent test of late answers

An independent tester read the change, and wrote `LateAnswersTest`. It hands shards over beside splits, cuts, pauses and power cuts, loses a thirtieth of the frames that carry answers, and repeats others up to 6 s later.
Its bank declines without looking at the key, so any doubt that is wrongly cleared shows. In 20 seeds, about 1,500 answers were passed on, and every sale that ended agreed with the bank.

- **A reader that hung cost the former leader a thread for each call.** Ten calls of one object hung ten times there, where a leader hangs once and quarantines the object. A node halts at 256 such threads. The former leader now stops reading at the first hang, and its successor repeats the rest.
- **Random faults never used a call's number twice,** so those seeds passed with the comparison of marks taken out. A test now delivers another call's decline, and that bug is planted.

## An independent tester's mixes

**A host that had limped took no part in a later death.** For ten minutes after a relapse it claimed only its own shards, so the other survivor led four of six and stayed congested. It now also shares an absent node's work, if the leader is congested.
One slow spell of some ten seconds is enough for a relapse. Three hosts then led four, one and four shards long after it, which we left as it is. [Other mixes](slow-trios.md#an-independent-testers-mixes) needed the directory.

Three real nodes of one core passed every audit in three mixes: a host that limps and then dies as reminders fire, a brown-out with a restart and two slow hosts, and an empty disk, an old disk, a death and a pause in 80 s.
They shared their cores with simulations, and missed every limit of time, so those runs say nothing of speed.

## An independent tester's returns

These are single runs of `skald bench return` at 6,500 checkouts a second, which was 70% of capacity, on nodes of two cores. The machine was crowded, and compilers shared the cores in the last three runs.

| | caught up, s after its port opened | led its shards, s after its start | 429s | p99, ms |
| --- | --- | --- | --- | --- |
| As it was, twice | over 10; 28 | 47; 49 | 19,300; not kept | 2,310; not kept |
| The log passes a piece that waits | 9 | 41 | 17,900 | 2,343 |
| A congested node also claims only from a congested leader | not kept | 40 | 1,983 | 287 |

**The node was not slow to claim. It was slow to catch up,** with its loops a quarter busy. A leader read a piece of its log and then waited for the node's pace, and meanwhile sent that follower nothing.
So congested leaders sent little more than the floor, about 5 MB a second, in place of twice the log's growth. A log that grows faster than that is never caught up with.
We take that for the cause of the runs that took over 60 s, though none of ours did. Its test had one shard, whose waits were short. Now a piece goes at once, and the next one waits.

**It took its second and third shards while the first congested it,** because leaders that were 86% busy offered them. Its p99 was then over 4 s for 15 s.

**Two setbacks of cold code kept it out for ten minutes,** in the simulation, and `skald restart` failed after three. Such a node now tries again after 30 s, and a roll waits a minute at most for a steady node to lead.

The gaps between claims had been tested only for a node that stops at one shard. `LeadingUnderLoadTest` now also asks for 2.5 s between claims where no node has room.

**The targets of no 429 and 150 ms are still missed.** The first shard congests the node for 5 s, with a p99 of 2.5 s. Training ends at its limit of 15 s with C2 still at work, and C2 then takes half a core for 15 s more.

**After a restart of all nodes,** none trains. The ports open after 5 s, and every shard has a leader 3 s later. The loops are then 95% busy for at least 25 s, beside C2, so a shorter `Retry-After` has no idle time to fill.

`bad-disks` passed at its full scale, in one run, with a longest gap of 12.2 s against a limit of 15. The emptied node was healthy only after 27 s, and trained though the load was 500 checkouts a second. That put the next fault off until just after the restart of all.
On 0.5.0 it passed too, with a gap of 7.4 s, and that node was healthy after 4 s. The lower threshold for training was measured on one core only, and may be too low for two.
