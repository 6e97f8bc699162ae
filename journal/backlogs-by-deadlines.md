# Backlogs, by their deadlines

## The problem

`skald bench host-death --backlog charges` had never run at full size. On three nodes of four cores it accepted 16,553 of 300,000 sagas, and then undid **2,252** of them at their deadlines.
None was refunded, so none had been tried. New checkouts were hardly refused meanwhile.

The independent driver's brown-outs showed the opposite fault. New checkouts were prompt when the provider healed, and 5 to 15 s later had a p99 of 9 to 14 s.

Both had one cause. A node's shards share [one pace](one-pace-for-each-node.md), but each judged its backlog alone, as if all of it were as old as its first step.

- A shard with a dead host's backlog got no more turns than its neighbours, and they refused nothing for its sake.
- A shard refused new sagas only once its backlog needed three quarters of the whole pace, which is late. Those clients came back, joined the backlog, and had others refused in their turn.

## The rule

**A backlog is kept to what the spare pace can drain by its deadlines.** Each line counts its calls by the second in which they fall due (`LineDeadlines`), and the node adds up when all must begin (`Outlook`).
That gives the least rate that meets every deadline, if the most urgent go first. It is compared with the pace that new calls leave.

| the backlog needs, of the spare pace | then |
| --- | --- |
| Over a half | The most urgent lines and shards get nine turns of ten. |
| Over three quarters | No saga may join it whose action is slow or failing. |
| Over nine tenths | All of the node's new sagas are refused, until it needs three quarters. |

Those three shares replace the three by which a shard judged its own measured rate. That rate still counts where a window or a declared limit is what holds calls back.
A saga is now judged by the action that it will call, and not by its service's worst.

## Four faults that hid behind it

**Retries had no width.** A line's window of 64 grows only with prompt answers. With calls of 2 s it let 170 retries go a second, where 400 were needed, while the pace had room. It now follows the window for new calls.
Alone, that took a brown-out of 40 s from 418 sagas undone and 10 s of load refused, to 46 and none. The price is up to twice as many calls open at a slow service.

**Hung calls kept a healed service idle.** They filled the window until they timed out, and their time-outs then closed it. After a hang of 12 s, the provider got a third of its usual rate for 6 s.
A window that is full and silent now closes at once and writes them off, as TCP's does.

**A hanging tail froze the rate.** A service counted as slow by the mean age of its calls in flight, and 2% that hang dominate that mean. In `late-steps` no second was ever calm, so nodes kept the rate of the warm-up's first second: 24 and 41 a second, for a load of 175.
That is why half of that workload's runs finished under 90%. A service is now slow only if most answers are, or none has been prompt of late.

**A failed retry was undercharged.** It paid only its chance of failing, though an answer was refunded all of that. The budget held only because the pace left no more room.

## Measured

In simulation, one node with three shards and 1,000 sagas a second, on one seed. Each cell has the sagas undone, the seconds of load that were refused for good, and how long after the trouble a second's p99 last passed 150 ms.
All but the second row are from before the retries' width.

| the provider | before | after |
| --- | --- | --- |
| takes 3 s and fails 40%, for 15 s | 0; 2.0; 13 s | 1; 0; 3 s |
| takes 2 s and fails 40%, for 40 s | 675; 3.2; 11 s | 46; 0; 3 s |
| takes 40% of the load, for 15 s | 0; 4.3; 1 s | 0; 0.1; 4 s |
| fails all calls for 10 s | 0; 3.9; 2 s | 0; 0; 2 s |
| hangs for 12 s | 1; 14.4; 12 s | 0; 4.7; 8 s |

## Wrong guesses

- **That only the calls which wait for the pace matter.** Failing lines were left out, since more room would not help them. An outage of 20 s then accepted sagas to its end, and undid 204. They count for who may join, though not for refusing the rest.
- **That a saga's refusal helps by itself.** Its client comes back within a second, and its call costs the same. Only a fresh deadline is gained, so the returning need no more than a place that they can meet it from.
- **That an action's last failures say how it is now.** With all of its new sagas refused, nothing corrected them, and they were refused until the backlog had gone. Failures count for a second, and a held-back call's prompt answer reopens the new calls' window.
- **That each such answer may widen that window too.** A service that took 200 calls a second was then sent 467.
- **That calls which are written off can be forgotten.** The service then seemed prompt, a flood's first second was learnt as normal, and the peak was 1.54.

## What stands in the way

Under a ceiling of 1.5 the spare pace is 0.38 of the usual rate at 1,000 calls a second on a node, and 0.25 at 70, where the rate's error takes more. So a backlog can hold 7 to 10 s of load.
What a hang of over a deadline has already accepted can't finish, and nothing can know that in its first seconds.
