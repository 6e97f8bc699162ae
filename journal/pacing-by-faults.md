# Pacing by faults

## The problem

[The second design](one-budget-for-calls.md), with [its later mends](bugs/missing-calls.md), inferred a fault from the calls that were missing from an estimated rate.
A small error in the estimate moved the end of a recovery by seconds. It held sound bursts for 8 s, began again at a hand-over, and made [seven tests pass by luck](lucky-tests.md).
It also drained every backlog at 1.37 times the normal rate, so each second of a power cut cost nearly three more.

The ceilings to keep are 1.5 times normal after one host's death, and twice normal after a longer outage.

## Two designs

**By lateness** (45a59bbf) estimates nothing. A call that is late by over 250 ms is put off once, by 2.5 times its lateness, so a backlog drains at 0.4 times the rate at which it arose.

**By faults** (248466f1) takes the plain average of eight calm seconds. A shard sees its faults directly: it had no leader, its loop stood still, a commit or a receipt is overdue, or the service has no room.
For a multiple of the fault's length, all calls keep under the ceiling, the newest first.

Both ran in the simulated `Market`, at 500 sagas a second, each with a step on another shard. These are the provider's peaks over normal, on one seed:

| day | limit | before | by lateness | by faults |
| --- | --- | --- | --- | --- |
| A host dies, with 600 ms calls | 1.5 | 1.35 | 1.40 | 1.35 |
| A host dies and returns, with 50 ms calls | 1.5 | 1.29 | 1.39 | 1.35 |
| All are down for 5.5 s | 2 | 1.35 | **6.48** | 1.83 |
| One is dead, and another is down for 4 s | 2 | 1.36 | **5.17** | 1.85 |
| One of five runs 30% of the time | 1.5 | 1.06 | 1.08 | 1.10 |

And these are the longest waits, in ms:

| day | before | by lateness | by faults |
| --- | --- | --- | --- |
| A host dies and returns | 3,552 | 3,106 | 3,624 |
| All are down for 5.5 s | 22,049 | 19,827 | 13,481 |
| One is dead, and another is down for 4 s | 17,971 | 14,463 | 10,431 |
| The load triples | 99 | 110 | 110 |
| The same, and a node pauses for 400 ms | 431 | 1,460 | 1,664 |
| The load is 2.5 times normal, and a node hands over | 358 | 111 | 229 |

Lateness fails because clients that waited outside start new sagas, which are punctual. On real nodes of one crowded core each, a power cut at 300 checkouts a second
gave a peak of 3.86 by lateness and 1.81 by faults. So we chose faults. The pause during a burst is its one loss against the old design, which saw no calls missing there and paced nothing.

## What the plain rule needed

| case | what the plain rule did | what we did |
| --- | --- | --- |
| A short stall just before a burst | Held the burst for the whole recovery. | A recovery ends once more calls have come than the fault kept away. Not after an outage, where a tenfold load must still keep under the ceiling. |
| A load balancer brings clients back late | Ran out before they came. | An outage lasts until three quarters of the normal rate is back, up to 30 s. |
| Clients have run out of connections | With three times the fault's length, it ended while they were catching up: 930 calls against 900. | It lasts twice as long as the ceiling needs: four times the fault, or twice an outage. It ends early after 10 s with no backlog. |
| Sagas are refused while a fault's backlog drains | They came back afterwards: 197 calls against 72. | Those refusals keep the recovery going. Refusals for a backlog that pacing made do not, since that once made pacing endless. |
| Batches are 20 s apart | Would drain a held batch by the rate between batches. | What an outage's recovery leaves drains by the average since the outage began. |

The first, second and last came from reading the old tests, and the others from their failures.

## Wrong guesses

**That the memory of refused sagas could go.** Without it, clients that come back take the room of new ones, which are refused in their turn. After a brown-out, new sagas still failed
18 s after the service had recovered. The cache is back, as one array in `ServiceAdmission`.

**That a marked call should keep its token until it leaves**, as before. When round trips rose to 120 ms during a recovery, the pace fell to 113 calls a second, for a demand of 333.
That is just what happens to the survivors of a host's death. Tokens are now taken at the mark. A count of the last second bounds what leaves, and held-back calls make up for bunches.

**That 25 ms of room is enough for new calls.** On a shard of 50 calls a second, chance bunches them by more, and 4 of 60 seeds had a wait over 100 ms. With room that grows as the square root of the rate, the worst of the 60 was 90 ms.

**That ending a recovery frees a burst.** Nodes of one core stalled again and again under a surge, and accepted checkouts waited for up to 29 s. In simulation, each stall's delayed calls drained by the rate from before the burst,
since no second was calm. A fault now takes the last second's rate if that had passed the ceiling. The simulated p99 fell from over 5 s to 1.4 s.

## On real nodes

These are single runs of the independent driver at full size, on a quiet machine, with four cores for each node. The first build is 248466f1's rule. The second, 4e9a8435, has the mend for slow commits, and also changes to start-up and to peers' links.

| workload | ceiling | provider's peak | p99 of the period that must be normal, ms |
| --- | --- | --- | --- |
| `host-death` | 1.5 | 1.27, 1.39 | |
| `restart-at-peak` | 1.5 | 1.15, 1.23 | 770, 4,219 |
| `slow-host`, first build | 1.5 | 1.06 | 31 |
| `dead-then-restart` | 2 | 1.45, 1.46 | 19, 19 |
| `power-cut` | 2 | 1.90, 1.95 | 7,090, 4,497 |
| `surge`, at three times the load | | | 159, 90 |
| `surge`, after the overload | | | 22, 22 |
| `flash-sale`, second build | | | 21 |

`power-cut` uses all of its ceiling, so only a shorter gap than those runs' 9.7 and 8.1 s can make it pass.
`restart-at-peak` stayed far under its ceiling while checkouts waited. The two nodes that were left seem to have been out of CPU, but we did not trace it.
Pacing may add to that, since a held-back call becomes a row, and a commit of 200 ms leaves only 1.2 of the ceiling of 1.5.

## The lucky tests

| test | cause | mend |
| --- | --- | --- |
| `aBrownOutEndsWithNoSurge…` | If a second ended in a new backlog's first 250 ms, admission expected the healthy rate of a failing service, and accepted far too many. | It does so only while nothing waits. Steps also get most of the turns before their deadlines force refusals. |
| `failedRetries…` | No rule kept them to a quarter. | Each retry pays its line's recent share of failures from a budget of that size. Paying at the failure would come seconds late, and all at once. |
| `aBurstIsServedOnceARecovery…`, `aHandOverDoesNotBegin…` | The recovery's end moved. | It is a time, which the next leader reads. |
| `afterAWholeOutage…` | Not traced in the old design. | The new one failed once in another way: refused sagas hid a tenfold burst, so refusals kept one shard's recovery going. They now count as demand. |
| `clientsThatWaitedOutAnOutage…` | Too little allowance for the rate's error, we think. | Three standard errors, where there were two. Its limit is now 2, as for every outage. |
| `aSagaIsNotStartedWhileAShard…` | Half of its load was cut off from the start, so the normal rate left it out, and it was paced. | It has four calm seconds first. Its limits are unchanged. |

That last case is now mended too: a shard with no normal rate learns none while another shard is silent. The price is that such a load has no ceiling on its return.

A later sweep of ten shifts found three more failures. A new leader trusted a rate of three seconds as one of eight. Refusals during a burst passed, we think, for the service's fault. And a quiet shard's
new calls still needed more tokens in hand. Each was mended in the rule. Ten shifts can't show a failure of one in fifty.

A sound call's repeats also waited behind dead calls of its own action. Fewest failures first would not have mended that: behind a closed window, 700 dead calls
get few attempts each. Those that have failed six times, or for 10 s, now have a line of their own.

## Cost

A call now adds to a few counters. It used to read the clock, look its action up in a map, and update two rings. We did not measure the difference.

## Chance at 48 calls a second

`QuietShardsTest` lets a service fail for 6 s under 24 shards, and allows 96 calls in any second. An unrelated change shifted its random stream, and it saw 97. Over 29 seeds, five pass 96, and the worst has 104.
In the six such seconds that we looked at, 62 to 80 calls were new, by chance. Each shard leaves room for its own new calls, but can't see that the others have many.

| tried | result |
| --- | --- |
| `QUIET_ROOM` of 0.6, not 0.8 | The test's seed passes, but 4 of 32 fail, and the worst has 106. |
| A backlog of retries begins a recovery, so that new calls wait too | The test's seed has 95, and three other seeds have 97 to 101. |

Neither was kept, since each only moves the failure to other seeds.

Chance was only part of it. Each fifth new call earned a retry a turn above the ceiling, so retries rose just when new calls did.
A quiet shard now takes such a turn only after 2 s without one, and begins a backlog with only its phase's part of a call in hand. We measured the two together.

| seeds 1 to 24 | over 96 | worst peak | seeds that miss a deadline |
| --- | --- | --- | --- |
| before | 5 | 104 | 0 |
| after | 0 | 96 | 0 |

The two highest peaks now fall in the outage's first second, which hardly changed. We think that stray retries, which are not paced, make them.
Of seeds 25 to 48, two exceed 96 both before (98, 101) and after (99, 102), so the first 24 overstate the gain. In all, 7 of 48 became 2. So the bound is still a matter of chance. A strict one needs one count for the whole cluster, as a declared limit has.
