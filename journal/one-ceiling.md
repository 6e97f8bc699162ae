# One ceiling, whatever made the backlog

## The problem

Pacing knew the cluster's own faults, and a service's own. When *another* service stalled for 8 s and then answered all that it held, the next one [got 9 times its rate](bugs/stalled-service-swamps-next-provider.md).
Clients that come back to a healthy cluster do the same. We wanted one ceiling for every backlog, and a load that really grows must not be held by it.

## Two designs

**Always** (the commit "Try a ceiling that always holds") asks nothing about causes. New calls keep under the ceiling at all times. It grows by a quarter in each second in which calls wait and the service is sound, and a rate outlasts 30 s of quiet.

**By origins** asks when a call would have come. A call is *late* if its saga's previous call took over twice its usual time and 250 ms more. It joins the held-back calls, which always keep under the ceiling.
It is counted in the second in which it would have come, and the fullest such second, less three standard deviations, is the least rate that the ceiling goes by. So a bunch shows the rate at which it arose, even to a pacer that has forgotten its own, and a load that has grown shows its new rate.
Nothing is stored, and no fault is inferred.

These are single seeds of the simulation, with the peak over the usual rate.

| day | before | always | by origins |
| --- | --- | --- | --- |
| The first service stalls for 8 s, at 100 a second | 9.3 | 2.04 | At most 2 |
| The same at 300, on three nodes | 7.1 | 2.06 | At most 2 |
| It stalls for 2 s | 3.0 | 1.65 | At most 1.5 |
| The load grows fourfold, and the first service slows to 2 s | Served | **429 calls a second of 800, after 14 s** | Served, with a p99 under 2.6 s |
| Bursts of four to six times the rate, with lulls | Served | **Waits of over 2 s** | Served |
| Clients are cut off for 4 s from a healthy cluster | Over 2 | **At most 2** | Over 2 |

With two more shifts of the seeds, *always* failed the same rows for growth and bursts, and passed the last.

The independent driver's workloads ran once each, with three nodes and the driver on three cores that other work also used. Only the `surge` row's peak is beyond that noise. A checkout makes one call, so *by origins* is the old pacing there.

| workload, and its scale | always | by origins |
| --- | --- | --- |
| `surge`, 0.05: peak; p99 while tripled, and afterwards | 2.34; 5.9 s; 330 ms | 4.86; 4.0 s; 90 ms |
| `host-death`, 0.15: peak; p99 | 1.21; 2.0 s | 1.33; 4.3 s, with a gap of 2.9 s that missed its target |
| `slow-provider`, 0.05: p99 | 145 ms | 162 ms |

**We kept *by origins*.** A ceiling that can't tell a backlog from a surge must hold both, and a surge of three times is promised a p99 of 150 ms.

## Not built

- **Another service's stall as a fault of the shard.** A steady slow tail [once began recoveries](bugs/slow-tail-starts-pacing-with-no-fault.md) in that way, and one hung service would freeze the rates of all others.
- **Taking in the first service's late answers slowly.** That would protect whatever follows, but it delays sagas that have nothing more to call, and keeps answers unrecorded.

## Wrong guesses

- **That the stage before is the one that took the time.** A `stepIf` with no work is a stage of no length. It hid the delay, and the first build peaked at 9.3.
- **That any window knows an action's usual time.** The window of a line of held-back calls begins at a second, so calls that had waited upstream passed for punctual, and raised the ceiling to 2.5.
- **That two standard deviations are enough.** The fullest of eight seconds gave 2.04.
- **That the rate could be learnt anew as usual.** One full second then passed for a burst, or became the rate, and a backlog's rate never falls: 2.12 in one seed of four, and 2.5 on a real node. After such an outage a burst is now judged against the late calls' rate, and a young rate's error may take a quarter.

## Cost

A late call becomes a row, as other held-back calls do. A saga with one call only looks at its last stage's branches, and a stage of under 250 ms needs no look-up. We did not measure that.

## What is still not paced

- Clients that come back to a healthy cluster.
- Calls that follow a slow one through an object's callback, or in another saga of a tree. The delay is kept only in the saga's memory, across its steps on objects.
- If a host dies during the stall, the rush after the takeover is part of the rate at which the calls arose. The peak was 2.5 and 2.9 in two builds before the last, against 6.8, and the test allows 3.

## Later: by the calls that went missing

A backlog outside the cluster is made of calls that did not come. A surge has no gap before it. So a third design, `Absence`, takes a steady load that stops altogether for 3 s as an outage.
Its return is paced only until as many calls have come as went missing, and a tenth more. A load is awaited for half as long as it had lasted, so batches never are.

| day, in simulation | always | by origins alone | with absences |
| --- | --- | --- | --- |
| Clients are cut off for 4 s from a healthy cluster | At most 2 | Over 2 | At most 2 |
| Bursts of four to six times the rate, with lulls of 0.8 s | Waits of over 2 s | Served | Served |
| A lull of 4 s, and then a batch of four times what went missing | Not run | Served | Served |

`surge` has no gap, and passed. But a true lull, and then over twice the rate, looks the same as a cut, and we guessed that such a load would only wait.
An independent tester (`rush-after-lull-is-refused`) ran 100 sagas a second, a lull of 12 s, and then 300 a second with a deadline of 5 s. With no fault at all, 802 of 3,001 were refused and 8 undone.
**We took it out again.** It is in c5670d814. The two histories are the same to the cluster, so only a client that declares its request's age could tell them apart.

It first began after 1 s. The driver's search for the highest rate sleeps for 2 s between steps, and load tests in general do, so we moved it to the length of an outage. A shorter gap only keeps the rate from fading.
Late calls must count as calls: without that, a lull was noticed only after the rate had faded, and a sound load was held to 500 a second of 800.

## Later: a declared rate

A declared rate used to replace the pace, so declaring a generous one let a healed service get that whole rate at once. It now only adds a bound, as a limit in flight does. A long backlog beside 333 calls a second, under a declared 1,000, drains with a peak of 453 where it had over 900.
