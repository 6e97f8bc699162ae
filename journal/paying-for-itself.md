# A hand-over or a split must pay for itself

## The problem

[On 480 one-core hosts](where-the-time-goes.md#with-routers-the-hosts-wait-and-placement-makes-the-tail), the peak's p99 was 750 ms. Hosts were judged slow 679 times, about 60 led nothing,
and the directory split 216 shards. We suspected that the verdicts were wrong, and that the hosts which led two shards were overloaded. Neither was so.

These are medians over the samples of 5 s in both peaks.

| the host | samples | stolen, % | idle, % | the loop; C1; C2, % | a commit, ms | a saga, ms |
| --- | --- | --- | --- | --- | --- | --- |
| led one shard | 14,620 | 3 | 38 | 23; 0.4; 4 | 3.6 | 225 |
| led two shards' load | 2,200 | 3 | 30 | 29; 0.4; 5 | 3.9 | 227 |
| was judged slow | 380 | 22 | 20 | 18; 0.8; 6 | 9.4 | 351 |
| led nothing | 2,447 | 35 | 33 | 6; 0.2; 0.8 | | |
| refused over 10 requests a second | 133 | 9 | 14 | 23; 3.8; 13 | 26 | 776 |

- **Most verdicts were right.** The hosts that led nothing had busy neighbours.
- **A second shard cost its stand-in nothing.** So taking it back gained nothing, yet hosts were cleared to do so 339 times in the peaks' four minutes.
  Of the 199 that were judged once, 143 were judged again. Doubling a wait of 3 s allows five tries in the first 100 s.
- **The worst, which lost little to neighbours, were compiling.** n445 had been judged slow five times before the peak, so it had hardly led. When it did, its compilers took 28% of the core and its loop 24%, with none idle.
  It was not the cache, the disk or fresh memory: its readers took 2%, it never waited for the disk, and it grew by 6 MiB. So it was judged slow again, and stayed cold.
- **The splits followed a ratio, whatever the room.** The hosts of one shard ran 520 to 765 turns a second, from the tenth percentile to the ninetieth. Among 480, dozens are always over 1.15 times the mean.
  A half is small enough to move, so the moves followed, and each brought a cold leader and three copies.

## The rules

A leader now says whether it is **strained**: the seconds in which it refused work, or had some that had waited 10 ms, outnumber the rest by three. It uses the bit that said "refusing".

| signal | verdict |
| --- | --- |
| A higher floor of turns | The right figure depends on the host and the handlers. |
| The loop's busy time | A loop spends its spare time on smaller commits, and one that syncs its own log looks busy. Not built. |
| Any refusal, as before | 402 of the 480 refused something at some time. |
| Queueing or refusals that last (chosen) | 95% of the leaders' samples had a delay of 5 ms or less, and only two hosts refused in four samples on end. |

1. **Load splits a shard only on a node that was strained throughout the weighing.** On `PaperCluster`, 480 nodes with uneven items and room to spare now get no order at all. With less room, under 21 shards split.
   The price is that an uneven cluster first queues for 20 s or more. Leaders and copies still follow the ratio, since those changes can be undone.
2. **After a second verdict, a node takes a shard back only if its stand-in is strained,** and recalls it. That lasts until it has kept up for ten minutes. Of the 339 returns, 258 came after a second verdict.
   A longer probation would have been simpler, but a slow node also fails `/health`, and a cluster of three may need it at once.
3. **A probation ends only with 3 s of no lag.** It used to be enough to keep up for half of the time.
4. **A node of one loop has two compiler threads, not six.** Six were [chosen on four cores](cold-nodes.md#giving-c1-the-cores).

For the last, three real nodes had a core each, at 1,500 checkouts and 9,000 events a second. One followed for 25 s, and then led for the first time. The runs alternated, on a crowded machine.

| compiler threads | refused in its first 10 s | seconds with refusals | a saga, ms | CPU-s of C2; of the loop |
| --- | --- | --- | --- | --- |
| 6 | 11,300; 6,800; 12,700 | 5; 2; 4 | 21; 15; 25 | 4.6; 4.3 |
| 2 | 5,000; 2,800; 6,800 | 2; 2; 2 | 13; 12; 18 | 3.7; 5.1 |

The outside driver's `slow-host`, `surge` and `flash-sale` ran once each, before and after, at 0.05, 0.1 and 0.3 of their rates on three crowded cores. Their p99s went from 28,600 to 3,160 ms, from 244 to 152, and from 291 to 152.
That shows only that nothing got worse, and nothing of nodes with several loops.

## What failed

**The simulation did not reproduce the flapping.** We replayed 48 of the real hosts' stolen time, under a light load, for 200 s. With pauses of 10 ms there was no verdict. With pauses of 20 ms there were nine,
with or without rules 2 and 3, and the p99 stayed at 160 to 180 ms. It has no compiler, and its hosts are hardly slower for leading. So those two rules rest on the real samples and on `SlowHostTest`, and we have no figure for either alone.

## Not done

**A first leadership is still cold** for two seconds, and far longer on a poor host. Only a returning node runs the training. Running it on every node that leads nothing would cost seconds of CPU on just the hosts that have none.

**Placement by speed** [came later](slow-trios.md). Without it, a slow trio sets the pace of a cluster that runs flat out. Strain says which trio it is, but these stand in the way:

- Flat out, every shard runs at the slow one's rate, so turns don't say how much slower it is. Halving its share until the strain ends takes a weighing of 20 s for each step.
- Making its shards heavier would oscillate: once relieved, it looks deserted. Each node needs a stored capacity, and a way to learn that it has recovered, which is rule 2 over again with copies as the price.
- For 85% of the rate, a trio that is three times slower may keep 0.39 of its share, and no other host may gain over 0.18. With one shard a host, that is two shards cut into eighths: 14 splits and 48 copies, all sent by saturated hosts.
  A move may leave no node under half of the mean, which allows 67%.
