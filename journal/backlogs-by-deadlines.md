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
The rows marked * were measured before on three such nodes.

| the provider | before | after |
| --- | --- | --- |
| takes 3 s and fails 40%, for 15 s | 0; 2.0; 13 s | 0; 0; 1 s |
| takes 2 s and fails 40%, for 40 s | 675; 3.2; 11 s | 57; 0; 0 s |
| takes 40% of the load, for 15 s | 0; 4.3; 1 s | 0; 0.1; 1 s |
| fails all calls for 10 s | 0; 3.9; 2 s | 0; 0; 1 s |
| fails all calls for 20 s* | 0; 13.2; 12 s | 0; 8.1; 4 s |
| hangs for 12 s | 1; 14.4; 12 s | 1; 5.7; 2 s |
| hangs for 40 s* | 69% of the accepted; 29.0; 1 s | 50%; 23.5; **8 s** |
| takes a fifth of the load and fails 60% of that, for 45 s* | 34%; 31.8; 7 s | 32%; 26.2; 1 s |

The peak was 1.41 to 1.44 before, and is 1.43 to 1.45. At 200 sagas a second on three nodes, a hang of 12 s undid 629 and was over after 33 s. It now undoes none, and is over after 15 s.

These are single runs on real nodes, on a machine whose other cores were overloaded. The builds were earlier than the last, which differs in [who may join](#wrong-guesses) a full backlog.

| | before | after |
| --- | --- | --- |
| `host-death --backlog charges`: accepted; undone; peak | 16,553; 2,252; 1.44 | 17,681; 0; 1.39 |
| `host-death --backlog steps`: in flight; undone; peak | | 300,000; 0; 1.46 |
| `backlog --rate 15000`: running; undone; drained in; peak | | 303,332; 0; 109 s; 1.46 |
| 3,000 a second, with calls of 3 s of which 40% fail, for 15 s: finished; p99 of the next three periods of 5 s | 97.9%; 79 ms, 14 s, 12 s | 100%; 19 s, 89 ms, 65 ms |
| 2,000 a second, with calls of 2 s of which 30% fail, and a death: the same | | 100%; 77, 117 and 42 ms |
| `late-steps`: finished, in three runs and then two | 99.0, 86.2 and 99.3% | 100% twice |
| `surge`: p99 while tripled | | 79 ms |

With the last rule for who may join, on nodes of two cores, the first brown-out again finished 100%, but one later period of 5 s had a p99 of 11 s. With 40% of the load let in for 15 s, 99.2% finished (95.6% before), and a later period had 1.5 s (9 s before).
We think that a short stall of the crowded machine put some new calls behind the backlog. We did not trace it.

Both runs of `host-death` missed one other target. With charges, the p99 after the drain was 22.8 ms against 22.3. With steps, the fourfold burst after the node's return had a p99 of 291 ms against 100, which we did not trace.

## An inherited backlog

In that run of `backlog`, the p99 of the first 6 s after the death was 110 s. Those checkouts were held back, became old after 5 s, and then waited behind all 300,000.
A leader's own old calls now take turns with those that it has inherited. `PacingTest.thoseWhoWaitedOutAnOutage…` shows it, and we have not run `backlog` since.
A second line for them would not have helped, since a slow service fills both alike.

## Wrong guesses

- **That only the calls which wait for the pace matter.** Failing lines were left out, since more room would not help them. An outage of 20 s then accepted sagas to its end, and undid 204. They count for who may join, though not for refusing the rest.
- **That a refused client may join the backlog whenever its own deadline allows.** They then joined as fast as refusals drained it. After an outage of 20 s that lost only 3 s of load and not 8, but new sagas went on being refused for 21 s and not 4. We chose the quick return.
- **That an action's last failures say how it is now.** With all of its new sagas refused, nothing corrected them, and they were refused until the backlog had gone. Failures count for a second, and a held-back call's prompt answer reopens the new calls' window.
- **That each such answer may widen that window too.** A service that took 200 calls a second was then sent 467.
- **That wider windows made a patient backlog crowd checkouts out.** The cause was probes. They kept asking the pace for old calls, so it never forgot the high rate that it had found on an idle host.
- **That calls which are written off can be forgotten.** The service then seemed prompt, a flood's first second was learnt as normal, and the peak was 1.54.

## What stands in the way

Under a ceiling of 1.5 the spare pace is 0.38 of the usual rate at 1,000 calls a second on a node, and 0.25 at 70, where the rate's error takes more. So a backlog can hold 7 to 10 s of load.
A service of 36 calls a second on 24 shards lost one saga to an outage of 20 s in one seed of six, and none in the others.
What a hang of over a deadline has already accepted can't finish, and nothing can know that in its first seconds.
