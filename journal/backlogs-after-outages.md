# Backlogs after a service's outage

## The problem

After [the provider's collapse](where-the-time-goes.md#the-collapse), two of 468 hosts drained their backlogs at 5 and 2 calls a second. We guessed that they had restarted, and learnt a first rate in the outage. **That was wrong.**
The slower to finish had never restarted, and had carried 108 calls a second until then. What all hosts had in common was that the load ended during the outage.

`SlowDrainTest` does that to three nodes. With no new calls, seconds looked calm, and the normal rate followed the load down. Where it reached nothing, pacing ended, and the healed service got 2,071 calls in a second, four times its usual 500.
Where a few calls kept it alive, the backlog drained at 22 a second. The earlier mend for a rate that is learnt too low did not cover this, since it needs new calls to disprove the rate.

## The rule

**A rate must account for its backlog.** It does not fall while more than a second of calls is held back. If it would not bring that many calls in two minutes, or in the backlog's own age, it is disproved, and the pace grows by a quarter in each second in which the service is sound.

| day, in simulation | before | after |
| --- | --- | --- |
| The load of 500 a second ends while the service times out | 22 a second, with surges of 1,465 and 2,071 | Up to 650 a second, and done in 22 s |
| 8,000 sagas come to a failing service that usually gets 40 a second | 55 to 70 a second, for minutes | Done in 20 s |

We did not build a pace that grows in front of every healthy service. A dead host's 300,000 steps need a minute or more at the ceiling, and the provider is promised that ceiling throughout.
So a backlog that is just short of disproving its rate can still take five minutes beside a full load.

## How the outage fed itself

The hosts' dials rose from about 130 a second to 1,700. The provider offered HTTP/2 without TLS. A dial that got no settings within 10 s was taken to show that the offer was false, and that pool then kept to HTTP/1.1 for good.
One host went from 20 sockets to 216. A restarted host begins on HTTP/1.1 anyway, where each waiting call had a dial of its own: one made 880 in 30 s, and retransmitted 5,000 segments.

Silence from a service that has spoken HTTP/2 now means that it is slow. A pool has at most 16 dials under way, and more only while they succeed within a second.
A bound by the number of open connections was dropped unrun, since it would throttle a distant service that closes each connection. We read these causes from the samples and the code, and have not repeated the collapse.

## A first rate

A rate that has had under three calm seconds now learns from the cluster's own stalls too, and counts the calls that they delayed, so that a stall and its rush cancel. It still skips outages, and a service's trouble.

| | before | averaged over 20 s | over 6 s |
| --- | --- | --- | --- |
| `FirstRateTest`'s peak | 3.3 to 3.5 in six seeds | One of six had 2.01. | At most 2 in twelve |
| `small-shards-rush-provider`, all on one core, once | 2.7 | | 2.1 |

Also, any second that was over the normal rate by more than chance counted as a burst, and a backlog kept that rate. So one hold-up of 200 ms raised the ceiling for the rest of a long drain. A burst must now be a quarter over.
That may be why `skald bench backlog` reached 1.51, but we have not run it again.

## Refusals after a brown-out

New sagas were refused 8 s after a mild brown-out had ended, with the backlog nearly gone. Admission remembered the earliest deadline that it had seen at the head of the retries, in case that step had failed again, though it had long since succeeded.
`RetryDeadlines` now knows which steps still wait. These are means from `BadDaysBench`, at 600 calls a second. Each cell has the sagas undone, and the seconds after the trouble in which new sagas' p99 passed 250 ms.

| day | before, two seeds (four for the mild day) | known deadlines | **and a second to spare** | known deadlines, half a second, and urgent retries pass held-back steps |
| --- | --- | --- | --- | --- |
| 30% fail and calls take 3 s, for 18 s | 0; 2.3 | 0; 0 | 0; 0 | 0; 0.3 |
| A brown-out and a death | 0; 2.0 | 0; 1.5 | 0; 1.5 | 0; 1.5 |
| Half fail and calls take 4 s, for 15 s | 0; 8.5 | 0.3; 10.8 | 0; 10.5 | 15; 6.3 |
| All fail for 10 s | 0; 7.0 | 0.5; 6.8 | 0; 8.3 | 0; 6.5 |
| Calls hang for 12 s | 0; 7.5 | 0.3; 6.5 | 0.3; 7.3 | 0; 7.8 |

Mild days gain, and two heavy ones lose a second or two. The last design undid sagas, and was not kept.

## Beside 0.5.0

These are single runs of the independent driver at 800 checkouts a second, on nodes of one crowded core, before the last two sections' changes. Each cell has the finished share, the provider's peak, and how long after the trouble a period's p99 last passed a second.

| the provider | 0.5.0 | this build |
| --- | --- | --- |
| takes 2 s and fails 30%, for 12 s | 100%; 1.52; never | 100%; 1.40; never |
| is nearly as bad, and a node dies | 99.6%; 1.55; 30 s | 100%; 1.39; never |
| fails all calls for 10 s, and a node restarts | **99.1%**; 1.76; 20 s | 96.4%; 1.55; 20 s |
| answers 15 s late, for 12 s | 93.9%; 1.39; **15 s** | 93.9%; 1.37; 30 s |
| takes half of the load, for 15 s | **99.8%**; 1.45; 5 s | 97.9%; 1.36; 5 s |

## What stands in the way

A ceiling of 1.5 leaves a backlog 0.35 to 0.4 of the normal rate, so 10 s of failures take over 25 s to make up, and sagas have 30. Beyond that, some must be refused. 0.5.0 finishes more where it runs nearer the ceiling, or over it.
We left the margin as it is: 3% more pace drains only 8% faster, and a power cut already peaks at up to 1.95 of 2.
After a long hang, a healed service can also go nearly unused for up to a time-out. We think that probes which still hang fill the window that has just reopened.
