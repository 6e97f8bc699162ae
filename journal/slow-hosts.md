# A slow host

## The problem

A host that was slow cost more than one that was dead. With one of three dead, 0.1.0 did 20,400 checkouts a second, and with its syncs 200 ms
slower, 576. No leader ever left it, since it missed no heartbeat, and its `/health` stayed 200.

## How to tell

Only the last was built.

| Option | Verdict |
| --- | --- |
| The node watches its own syncs, stolen time and timers | A detector and a threshold for each cause. It can't see its network, nor tell its own trouble from everyone's. |
| The directory compares the nodes' reports | Seconds late, and the directory may be on the slow host. |
| Compare the commit times of leaders | A hot shard looks like a slow host, and a host that leads nothing is no longer measured, so it can only be tried again blindly. |
| Each leader compares its two followers' times to answer | Chosen. |

An answer passes through the follower's link, loop and disk, so one figure covers every cause. The leader's own slowness adds to both followers, and
so does a load on all. The figure was already kept, to [choose whom to send to first](own-raft.md#the-cost-of-a-commit). A node believes it when most of its leaders agree.

The average is weighted by time. A process that is stopped for most of each period gives many quick answers and one slow one, and a plain mean would hide it.

## What the runs changed

`slow-host.json` stops one node of five for 35 ms in every 50. All runs shared the machine with other work, at a load average of 50 to 100 on 32 cores.

| Rule | Run | Found slow after | p99 before; from 5 s into the fault; after it |
| --- | --- | --- | --- |
| Three times the other's wait, plus 10 ms, for 2 s | Full rate | Not recorded | 103; 1,012; 391 ms |
| Twice, plus 7 ms | Half rate | About 3 s | 67; 114; 74 ms |
| The same for 1.2 s, with any one answer's weight capped | Full rate | About 1.5 s | 110; 222; 373 ms |
| The same, on a later build | Full rate | About 1.5 s | 126; 232; 300 ms |

None passed the limit of 100 ms. Those at full rate missed it before the fault began, so they can't settle whether the rule is
enough. But the last two both had a p99 after the fault of about three times that before it, and gaps of 1.1 and 1.7 s against a limit of 1 s. We did not trace either. In the half-rate run the slow
node answered in about 30 ms and the others in 2, for the whole fault, and its three shards had new leaders within 0.4 s of the verdict. In the last three runs it was found slow once and returned once, about 4 s after the fault ended, and no other node was ever found slow.

An earlier run was overloaded throughout, and there the node returned while still slow, because the others had become slow too. It now takes much lag to become slow, and only some to stay so.

Waiting 2 s was meant to keep one long pause from counting, since the average took that long to forget it. Capping what one answer can add does the same job, and lets the verdict come sooner.

## Load

The directory already evened leaders by their shards' ranges. A range is now multiplied by its shard's heat: its turns for each hash, over the median shard's,
rounded to a power of two that changes only well past each step. With raw loads every report would have been a new plan. Turns stand in for time, since they are
already counted and don't depend on the host. So a shard with few but costly turns is not seen as hot.

That was not enough. [At the peak on real hosts](separate-machines.md#release-020-at-the-peak), the onset of the load reshuffled the leaders within three seconds, probably since those that had already reported
the rise looked hot beside the rest. When the heat had gone, the counts were evened again by moving any shard, which left three leaders on one loop on three hosts, and 8% of events refused. The simulation charges nothing for a loop's
work, so it could not have shown the harm. Heat must now last ten seconds. It moves a leader only to a loop that stays less busy than the hot one, and the leaders that share a loop are the first to be moved back.

## Busy peers

We had argued that a comparison can't find anyone slow when all are busy. [A hundred saturated hosts](separate-machines.md#release-020-on-a-hundred-hosts) gave 77 verdicts in 150 s. The factor now grows by one for each 5 ms that the other
follower takes, and the same machines gave 7. The price is that where every follower takes over about 20 ms, as between distant regions, no host is ever found slow. The runs of `slow-host.json` above were before this change.

## Full hosts

Twelve real hosts of four cores took the peak with their loops 85% busy. The p99 was 300 to 450 ms, but 5 to 11 s in a fifth of the periods, each after a verdict.
The host handed over both its shards and sat 13 to 26% busy, while its partners were at 98% and refused up to 50,000 requests a second.

We had taken these hosts for merely overloaded. But at each verdict the host was also losing 27 to 43% of its time to its neighbours, so the lag was real. Only the remedy was wrong: such a host still carries far more than its partners have room for.

| option | verdict |
| --- | --- |
| Don't judge a host whose loop is busy | A quota or a local neighbour counts as busy, and such a host should go at once if its partners are idle. |
| A busy leader does not judge | A host with a bad disk would never be relieved at the peak. |
| **Excuse a lag only if the host is full and the leader that reports it is busy** | Chosen. The host can still give up one shard at a time, to a partner with room. |

Stolen time does not count as busy, so those hosts read 58 to 92% just before their verdicts, and *full* begins at 55%. A host that runs for 30% of the time never reads that.
If a slow disk or link holds a full host's shards up, its loop or its partners' soon have time to spare, and the verdict follows. This was tested only in the simulation.

**The 762 verdicts among 468 hosts were mostly true.** In the 5 s around a verdict, the median host lost 30% of its time, and three in four lost over 20%, against a mean of a tenth for all hosts.
They were a third idle, so this rule would change few of them, and their partners had room. Half of the verdicts lasted over 20 s.

## A host that is starved

All our runs had let the slow host run for 30% of each 50 ms. We tried 10% of each 200 ms, on three crowded nodes of two cores at 1,000 checkouts a second. Writes then waited for up to 8.6 s, and on 0.5.0 for up to 5.6. There were two causes.

- **The verdict took 1.8 to 9 s.** Such a node's rounds last 0.4 to 1 s. A leader's word of its lag stood for 250 ms, so it had often lapsed by the next tick, and counted as keeping up.
  It now stands for three ticks, and the time between two lagging looks counts for up to 600 ms. In six runs the verdict then took 1.6 to 2.0 s. No test shows this, since a simulated node that resumes catches up at once.
- **The hand-over then took until the fault ended.** It waits for the attempts whose answers can't be passed on, and holds new ones only once the wait should end within the service's quickest action.
  The host had stretched its charges to 0.8 s, while its rare refunds still seemed to take 75 ms. So nothing was held, and the last attempt never came.

| option | longest gap, s |
| --- | --- |
| Only the prompt verdict, and 4 s of grace for attempts that are late | 9.2, 9.8, 5.6, 6.6. We had guessed that they were late, but they were on time by their own stretched measure. |
| Wait 2 s at most, as a stop does | Not built. A slow action's plain decline would be left in doubt at each verdict. |
| **A slow node holds all such attempts for its first 4 s** | 3.3, 5.1 |

Two shards of three then left within 1.2 to 2.3 s of the verdict, and the last after about 4 s. We did not trace that one. Such a leader reads its followers' answers late, and at times finds neither fit to take over.
