# Failures of 0.4.0 that nobody had traced

Real runs here had four cores for all their nodes and clients, on a busy machine. So they say little about latency.

| failure | what we found |
| --- | --- |
| [An audit's unanswered read](scale-on-separate-machines.md) | The audit could send one read to a dead node every time. [That is fixed](bugs/audit-gives-up-on-dead-node.md). |
| [Takeovers of 2.1 to 2.8 s](final-check.md) | They did not repeat. Ten kills and wipes at 200 checkouts a second (`skald verify`, seed 82370849) left gaps of 0.2 to 1.7 s. [The split vote](bugs/crossed-pre-votes-split-vote.md) was already fixed. |
| [`order-holds-across-bulk` and `leased-permits-through-faults`](final-check.md) | They passed twice of twice, and once of once. Both are unchanged, so they can still fail falsely for the reasons on that page. |
| [`ColdReadsTest`](lucky-tests.md) | By reading, it is the test's draw. Its cold read takes from 0 to 200 ms, and twenty times that once in 64. The test needs it to outlast a cached call, but not the follower's patience. We left it. |
| [`ChurnTest`'s limit](bugs/rebalancing-empties-a-node.md) | Still open: [below](#rebalancing). |
| [`power-cut`, `slow-provider` and `slow-host`](cold-nodes.md) | Still untraced. At a twentieth of their size every audit held, but each was too slow, and the driver reported itself saturated. `power-cut` had a gap of 17 s, and `slow-provider` a p99 of 0.7 s. `slow-host` had one of 21 s even before its fault. They need cores of their own. |
| [Gaps under overload](floods.md#the-gaps-in-service) | Still unsettled. Our one run did not finish its audit in the 150 s that we gave it. |

## Rebalancing

Four of 2,000 cases still copy 10.4 to 12.4 shares. Each adds a node to 20 or more. Of that, 6.3 to 8.6 shares end up on other nodes. The rest were copied to a place that they left again, while the load varied at random.
No node was drained or overfilled. `ChurnTest.theNodeThatCompletesATrioCostsFewCopiesToo` shows it, and we tried no fix.

We also cut plans short as often as possible. In 300 generated clusters, the directory had a new leader before every round of orders, and nodes fell silent at random in the first 40 rounds. All kept their bounds on data, and 299 ended.
**One went round in a circle,** so there can be no proof that it always ends. Its plan took two rounds, only the first was carried out, and the next leader planned the same exchange with other shards. `Intent` stores only moves of several copies.
It ended once a leader stayed. `ChurnTest.rebalancingEndsEvenIfEachRoundHasANewLeader` shows another such cluster. Storing all of a plan's goals is the fix to try.

## A host dies with 300,000 charges in flight

`bin/simulate --host-death 3 --loops 16`, on one seed, had 300,048 in flight at the death. It accepted 643,096 checkouts and refused 56,904. None missed its deadline, and the provider's busiest second had 33,003 calls, at 25,000 checkouts a second.
That is much as [before](bad-days.md#300000-in-flight-at-25000-a-second). Work takes no time there, so it does not replace a run on real processes.
