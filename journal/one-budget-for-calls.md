# One budget for held-back calls

[Pacing by faults](pacing-by-faults.md) replaced the normal rate and the budget. The queues and windows still hold.

## Problem

[The first design](pacing-by-modes.md) guessed at stalls and switched between modes, with about forty constants. Its output was its own input: pacing made a backlog, the
backlog prolonged the pacing, and at ten times the earlier load a third of sagas did not finish. Its bound on calls in doubt also counted sleeping ones, so 88 calls
with an hour's `Retry-After` stopped a healthy service, and so did failing refunds.

## The design

| part | rule |
| --- | --- |
| `CallQueue` | New calls, held-back steps, held-back actions, undos, retries and calls that keep failing each have a stored queue, so none waits behind another kind. |
| `Window` | Each queue, and each action's new calls, has a window of calls in flight. An answer adds one. Overload takes away three, and another failure a half. |
| `Demand` | The normal rate is the median of five seconds. A call counts in the second in which its saga began, so a stall and the rush after it change nothing. |
| `Lateness` | A call is held back if it is over a second late, or a little late after a gap in calls. |
| `Budget` | Held-back calls get what new ones leave of 1.35 times the normal rate. After a time without a leader, new calls keep to that too, for 10 s at most. |
| `ServiceAdmission` | A saga is refused if its call would join a backlog that outlasts its deadline. |

The window has no estimate of a failure rate. Its steps set the share of failures at which it stops shrinking: a quarter for overload, and two thirds otherwise.
A thousand calls that always fail therefore leave a shard's window of 512 open.

We hoped for about six constants and ended with about thirty, counting those of admission. What went is the modes that fed each other.

## What went wrong on the way

The figures are from the simulated `Market` unless they say otherwise.

**Age alone paced a busy cluster.** We first held back any call that came 100 ms later than usual. In a pure overload with a healthy provider, accepted checkouts then had a p99 of 2 to 4 s.
Requiring that calls had been missing was not enough, because commits release calls in clumps, and each pause between clumps counted: 1.4 to 2.8 s in four runs. With a gap of at least a
quarter of a second, and no surge in demand, the same runs gave 0.55 to 1.5 s.

**Refusing sagas for the budget's sake made things worse.** Admission first refused whenever held-back steps were at risk. Refusals lowered the measured demand, which slowed the drain, which
caused more refusals. After a power cut with ten times the load, sagas were still being lost 30 s later. A saga is now refused only if its own call would be held, or would take the backlog's share of a declared limit.

**A slow commit let calls out in one lump.** With commits of about a second, the peak was 579 against a limit of 499. Held-back calls are no longer marked while a commit is stalled, and the lump is
charged twice. That left 519, because the share of turns that held-back calls are always owed ignored the budget. It now overrides the budget only in a surge or a slow start.

**Probes used up a small limit.** Nine closed windows, each probing ten times a second, took 90 of a declared 100 calls a second, and sound sagas had a p99 of 110 ms. Probes now keep to a tenth of the limit, or one a second for each queue.

**A backlog raised the rate that paced it.** The normal rate could not fall during a backlog, so a three-second rush stayed in it, and the provider got 525 a second for a demand of 333. Only the rate from before the backlog is now kept.

## Clients that were refused

The first design remembered refused sagas in a Bloom filter. Without it, a client that comes back is a new one. After a brown-out of 45 s, ten seconds' worth are waiting outside.

| after the last refusal by a congested service | provider's peak over normal | new sagas' p99 is normal |
| --- | --- | --- |
| A slow start of 10 s | about 10 times, for a second | 9 s after the provider recovers |
| A slow start of 30 s | not measured; after a host's death, 2.8 times against 6.4 | not within 15 s |

We first kept 10 s. The promise allows the peak, since those calls are fresh, but it is a real loss: the first design held this case to 1.4 times.
On real processes, `bench brown-out --scale 0.4` on a heavily loaded machine saw 1.17 times normal during the trouble and 2.46 afterwards, and so missed its limit of 1.5.
A service that could not take such a rush needs a declared limit.

`bench host-death --backlog charges`, at a load average of 90, kept every promise and missed no deadline, but the provider saw 3.89 times normal. It accepted 10,791 of the backlog
where the target is 15,000, and a burst 10 s after the node's return had a p99 of 7.9 s. We could not tell how much of that last figure was the machine's.

**We took a cache of the hashes of refused sagas, whose calls then count as held back, in place of that slow start.** It is one fixed table and no mode. The simulation then kept to the first design's limit of 1.5 in these cases, on one seed.
`bench brown-out --scale 0.4` saw 1.41, in a run too disturbed to say anything of latency.

That run also had 24,925 missed deadlines against 7,307 without the cache, at a load average of 98, so the choice rests on the simulation.

Some tests of the first design now promise less. Fresh demand that lasts beyond 10 s after an outage, or that rises beside a backlog, is served in full, where it used to be held to the old rate.

## On real processes

These used the independent driver, with three nodes of 4 cores on a machine whose load average was about 50.

| workload | result |
| --- | --- |
| `host-death` | Passed. The provider's peak was 1.32 times its mean. |
| `late-steps` | Passed, with a peak of 1.35. |
| `slow-provider` | Passed, with a p99 of 72 ms at 10,000 checkouts a second. |
| `power-cut` | The peak was 1.95, within its limit of 2. The run missed its other limits: the cold nodes took 16 s to become healthy. |
| `surge` | Missed its limits at a load average of 130, with the driver saturated. The provider dropped connections beyond its 9,000. |

With 36 quiet shards that pause together, one seed in five gave 500 calls in a second where the test allows 499. Chance alone moves such a second by about 20.
