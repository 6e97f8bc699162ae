# One pace for each node

## The problem

[Pacing by faults](pacing-by-faults.md) gave each shard its own normal rate, ceiling and recovery. A shard could not use room that its neighbours left, and a shard with few calls could not tell chance from a trend.
That took a second set of rules for *quiet* shards, and left three known issues. We set out to replace all of pacing and limits, 2,900 lines, by something much simpler. **We did not get that.**

## What was tried

| design | result |
| --- | --- |
| Pacing as a learnt limit, through the permit server | Not built. The server's shard is as likely as any to lose its leader in the very fault that needs pacing, so a local pacer must stay as its fallback. Calls also wait for permits above 80% of a limit, which every recovery reaches. |
| Replace the leases | Not built. They are 1,400 of the lines, and 0.5.0 speaks their frames during a roll, so both would have to stay. |
| **Shared.** One rate, ceiling and recovery for all the shards that a node leads. A recovery lasts while its backlog does. | Kept. It has no rules for quiet shards, and two for a quiet node. It is no shorter: about 750 lines against 680. |
| **Plain** (the commit "Try a plainer pacer"). The same, with a recovery of fixed length, and none of: the memory of refused sagas, the wait for clients that stay away, a rate that follows bursts, the budget for failing retries. | Only 110 lines shorter. It failed 18 more of the 98 pacing cases. Services got 4 to 15 times their rate as refused clients came back, and batches were refused after a pause. |

The rules that look like patches each stand for a way in which clients behave. What could go was the part that stood for small numbers.

## Measured

These are means of four seeds of `BadDaysBench`, in virtual time. Each cell has the figure for each shard's own pace, and then for the shared one. The peak is over the normal rate. Late seconds are those of the 30 after the trouble in which new sagas' p99 passed 250 ms.

| day | calls a second, on shards | worst peak | undone | refused | late seconds |
| --- | --- | --- | --- | --- | --- |
| death | 300 on 6 | 1.36, 1.36 | 0, 0 | 0, 0 | 0, 0 |
| power cut | 300 on 6 | 1.88, 1.85 | 0, 0 | 0, 0 | 1, 2 |
| service down 6 s | 300 on 6 | 1.50, 1.42 | 0, 0 | 0, 0 | 0, 0 |
| service down 20 s | 300 on 6 | 1.46, 1.41 | 14, 0 | 4686, 5381 | 20, 23 |
| brown-out | 300 on 6 | 1.48, 1.39 | 0, 0 | 753, 829 | 6, 6 |
| brown-out and death | 300 on 6 | 1.48, 1.36 | 0, 0 | 66, 130 | 3, 4 |
| death | 48 on 24 | 1.46, 1.46 | 0, 0 | 0, 0 | 5, 0 |
| power cut | 48 on 24 | 1.83, 1.96 | 0, 0 | 0, 0 | 18, 4 |
| service down 6 s | 48 on 24 | 2.00, 1.65 | 0, 0 | 0, 0 | 0, 0 |
| service down 20 s | 48 on 24 | 2.00, 1.83 | 8, 4 | 800, 616 | 30, 22 |
| brown-out | 48 on 24 | 1.81, 1.81 | 0, 0 | 45, 34 | 21, 8 |
| brown-out and death | 48 on 24 | 1.88, 1.50 | 0, 0 | 20, 4 | 22, 6 |

There were three nodes. Small services gain most. At 300 calls a second the shared pace allows more for its rate's error, so it peaks lower, and refuses 10 to 15% more after long trouble.
A burst on one of six shards, as its service slows, lost 359 sagas before, and now loses under 60.

These are the independent driver's workloads on three nodes of two cores, old and new in turn, four clusters at a time, before the last mend below. The first pair of runs had a disturbed machine.

| workload, and its scale | runs of each | each shard's own pace | shared |
| --- | --- | --- | --- |
| `host-death`, 0.5 | 3 | Passes. Peak 1.40 to 1.48, p99 1.2 to 1.6 s | Passes. Peak 1.40 to 1.41, p99 1.1 to 1.4 s |
| A death in a brown-out of 12 s, at 1,500 a second | 3 | Passes. Peak 1.39 to 1.43, p99 10.1 to 10.2 s | Passes. Peak 1.39 to 1.40, p99 8.9 to 9.3 s |
| `power-cut`, 0.4 | 3 | Too slow. Peaks 1.87, 1.74, 1.83 | Too slow. Peaks **2.33**, 1.74, 1.87 |
| `slow-provider`, 0.3 | 1 | Passes, p99 52 ms | Passes, p99 50 ms |
| `surge`, 0.15, with the driver saturated | 1 | Too slow, p99 671 ms | Too slow, p99 573 ms |
| `late-steps` | 1 | 98% finished | **64% finished** |

A log of `late-steps` showed the cause. On a cold, busy cluster some shard was slow to answer in every second, so none counted as calm, and the first rate came from one odd second.
Demand then disproved that rate, but a slow provider made the pace forget the correction. With both mended, at 0.6 of its size on four crowded cores, 98% finished against the old pacer's 88%, in one run each.
A node with no rate paces nothing, which may explain the peak of 2.33. We did not confirm that.

## Wrong guesses

- **That a recovery may last while any call waits.** Batches every 3 s then kept it going for ever. Only a backlog that began within the fault's own time prolongs it. On a node with under four calls a second, none does, since chance alone makes one.
- **That the calls which a fault explains are the rate times its age.** When a shard left the node, the rate fell, the same calls became a burst, and the service got 1.73 times normal. They are now added up as time passes.
- **That seconds with refusals are calm.** With every saga refused, a shard took itself for idle, forgot its rate, and let 1,500 calls go in a second.
- **That small services lost sagas to their ceiling.** At 48 calls a second, 71 were undone after an outage of 20 s, and 91 with a higher ceiling. The budget for failing retries was the cause: a quiet line needs 24 answers to forget its failures. An answer now refunds its charge, which left 3.

## A new permit server

A new server counted a silent node's last second of calls as permits that it might still use, and so for two more seconds. When the server's own node was cut off, a third of the limit was unused that long.
An account now says how many had arrived, and those are forgotten when the lease lapses.

## What an independent tester found

**Declared limits held.** The new check `limit-holds-through-roll` moves the permit servers by hand-overs, pauses and kills while 0.5.0 is rolled to this build. At most 97 calls began in a second, of 100 allowed.
`aNewServerOfPermitsWaitsOutItsPredecessorsSecond` still tests its promise. A server that inherits no accounts let 569 calls go where 300 may, and one that forgets their last second at once let 549 go.

**A next leader ran ahead of the pace a second time.** New calls may overdraw the bucket by what chance brings together, 26 calls at 620 a second. A leader that resumed a recovery had that allowance afresh, and one seed of six peaked at 676 against 666. It now begins with the allowance spent.

**A first rate could rest on one second,** which [was mended later](backlogs-after-outages.md#a-first-rate). Only calm seconds correct it, and a cold cluster at its limit has none.
In simulation, at 300 calls a second on three nodes, clients were kept away for the first second and then came together. Power was cut 10 to 14 s later. Each figure is from one seed.

| before the power cut | peak |
| --- | --- |
| Pauses of 400 ms in every second, and no rush | 1.86 |
| The rush, and then calm | 2.06 |
| The rush, and then the pauses | 3.81, and 3.44 with each shard's own pace |

That can explain the peak of 2.33, though no log of that run proves it. Cold nodes after the cut did not (1.82), nor did hand-overs in the recovery (1.82).
The rate may also be missing. With about fifteen JVMs on four cores, `small-shards-rush-provider` served a quarter of its load, no node learnt a rate, and three runs peaked at 3.1 to 7.9. With room it peaked at 1.9.
The old pacer passed its one crowded run, in which the cluster kept up better. It may well do better there, since one slow partner spoils a second for one shard, and not for the whole node.
A young rate could learn from every second, so that stalls and rushes cancel. We did not try that: a real outage in those seconds would leave the rate too low.
