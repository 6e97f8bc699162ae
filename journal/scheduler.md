# One scheduler, and one signal for admission

This replaces the rules that [admission](admission.md) and [the bad days](bad-days.md) arrived at.

## The problem

A shard took 112 starts and 2,048 calls for each commit, so its capacity was a count times its commit rate, however idle its core.
Six such quotas, three lengths of slice and a "crowded" mode sat on top, and the mode was switched off above six nodes, because there a saga is
admitted by one shard and paid for by others. Eight classes could hurry a commit. Each rule had been added for one failed run, and of six
workloads that the code had not been tuned to, three missed their limits.

## Sharing the loop

| option | verdict |
| --- | --- |
| Strict priority | A flood of events starves clients, and overload starves timers. It needs floors, which are quotas again. Not built. |
| Deficit round robin, a quantum for each class in each round | A small quantum for new work caps it at so many starts a round, even when nothing else waits. Not built. |
| **Start-time fair queueing over every queue of the loop, charged in nanoseconds, with one budget for the round** | Chosen. New work gets whatever accepted work leaves, and its weight is its floor. |

Turns already read the clock twice, for the slow-code check, so a slice reuses those readings. Work that runs no handler reads the clock itself;
before, it was never sliced at all.

Two rules were kept from the earlier measurements: work that nobody waits for gets one slice a round, and a batch stays open for up to 10 ms while turns are
waiting. `OpenBatch` owns that decision. Most of the old calls to hurry a commit turned out to be needless, since whatever anyone waits for is an output, and an output makes the commit due.

A round's budget grows with the time spent outside it, so that a loop flooded through its sockets still runs turns. **We first made it a quarter,
and it fed on itself**, as it had for the old slices. In the simulation at twice the capacity, with three nodes, a declined checkout took 173 to 262 ms from the
provider's answer to its end. With a sixteenth it took 88 ms, the same as with no such rule. (Between those runs we also made a simulated request cheaper, so not all of that is the rule's.)

| simulated, three nodes at half speed, twice the capacity | finished a second for each node | accepted p99, ms | from decline to end, p99, ms |
| --- | --- | --- | --- |
| Rounds of 1 ms, batches held 8 ms | 4,078 | 323 | 88 |
| 0.5 ms, 8 ms | 3,966 | 281 | 76 |
| 0.5 ms, 4 ms | 3,981 | 289 | 83 |

So neither number is delicate in the model.

## When to refuse

CoDel's test is whether the delay has stayed above a target for an interval. That can't tell overload from recovery: after a pause of 300 ms at 80% load, the
queue stands for over a second, and every refusal then costs its client a second. **A queue is congested only if its delay keeps rising**, for three samples of 200 ms, or passes a second.

Once it is, refusing arrivals while the oldest entry is too old would oscillate: the oldest stays old until the queue is empty, and then the server idles. Refusing
the oldest would cost thousands of refusals in one tick, which we had seen hold up undos. So an arrival is refused if the queue holds more than was lately
served in 50 ms. That is Little's law, as in PIE, and it needs no decoding of the body and no commit.

The same class judges a shard's inbox. Its receipts carry the excess in milliseconds, and for that long the sender refuses starts and calls that need the shard. The
hold is the time that the excess takes to drain, so it scales with the number of senders without knowing it. This replaced the rule about six nodes.

To know what a start needs, its plan is run ahead with no results, and only while something is behind. Remembering where each step had gone was not enough, since a wallet's shard depends on the input.

**Wrong guess:** we first treated a shard that was silent for a second as behind. With a third of all frames lost, that refused sagas which would have finished, and an ordinary change of leader would have done the same. It is now four seconds.

## The same settings everywhere

Simulated turns, requests, writes and bytes now take time (`Costs`). `Overloads` measures a cluster's capacity flat out, offers half of it, then twice it, and
then half again. A refusal costs a sixth of a checkout in this model, so about 80% is the most that can finish. One seed each:

| nodes | times slower | round trip, ms | p99 at half, ms | finished at twice, of the capacity | p99 of the accepted, ms | p99 two seconds later, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 1 | 0.1 | 84 | 81% | 370 | 84 |
| 3 | 4 | 1 | 75 | 82% | 386 | 73 |
| 3 | 16 | 5 | 148 | 80% | 500 | 140 |
| 3 | 8 | 20 | 387 | 158% | 1262 | 389 |
| 3 | 8 | 20 | 414 | 80% | 767 | 415 |
| 7 | 16 | 3 | 135 | 81% | 553 | 136 |
| 12 | 16 | 1 | 89 | 79% | 566 | 86 |
| 25 | 16 | 1 | 97 | 79% | 585 | 99 |
| 50 | 32 | 1 | 112 | 84% | 784 | 112 |
| 100 | 32 | 1 | 100 | 85% | 1020 | 102 |

Nothing was refused at half the capacity, before or after. In the row with 158%, the flat-out phase understated the capacity, so that flood was milder; the next row is another seed.

The simulated network reordered frames freely, which no TCP connection does. After a stall, a channel then sent hundreds of small parcels at once, the receiver kept the one or two that came in order, and
the channel never caught up. We spent some time blaming the pacing of calls. These tests now keep each link in order. A receiver that buffered early parcels would remove the cause, and is not built.

## Clients that come back

`bench overload` and the simulation both send each checkout once. The outside driver's clients repeat a refused one for ten seconds, and offered about twice the capacity in that way, a cluster finished
only 15,000 a second of some 40,000. A model of such clients shows the likely reason: with `Retry-After: 1`, twice the capacity becomes **14 refusals for each success**. At an eighth of a checkout each, they cost more than the work.

Refusing at the gateway would save two frames, but most of a refusal is the HTTP exchange, so it was not built. Instead each loop lengthens `Retry-After` with its ratio of refusals to other answers, up to 8 s. In the same model that gives 3.1.

## On real processes

One run of `bench overload`, on three nodes of 4 cores with other work on the machine, finished 98.6% of a capacity of 36,522 a second when offered twice that, and dropped nothing that it had accepted. The
p99 of those that finished was 1.2 s, and ten seconds later at half the capacity it was 162 ms, which misses the target.

The outside driver was run once on each workload while the machine had two to three times as many runnable threads as cores, and the nodes got 5 to 8 of their 12. Every promise held.

| workload | result |
| --- | --- |
| `flash-sale` | Passed: p99 120 ms, sold out exactly, nothing refused. |
| `reminders --scale 10` | Missed: the last of two million fired after 16.8 s. No checkout was refused. |
| `peak --scale 2` | Missed: all finished, and the last reminder fired after 7.8 s, but checkouts' p99 was 1.3 s and events' 3.7 s. |
| `surge`, with the longer `Retry-After` | Missed: 92% finished, with a p99 of 16 s in the threefold burst. The driver was saturated too. |

## A rest between a slow handler's first stalls

`BadNeighboursTest.aMassOfEventsThatThrowIsRetriedSlowlyAndHoldsUpNoOtherRetry` reached its limit of 70 ms after a change to releases. We suspected the releases, and then the mass of retries.
But nothing was refused, and every checkout over 55 ms had been sent within 35 ms of the test's five events of 30 ms each. A handler leaves the loop only after two slow runs, and those came back to back.
That stall of 60 ms caught about 1% of the checkouts, so any change could tip the p99. The "never" in the failure's last second only counts checkouts that were still under way.

| Option | p99 in ms, for seeds 1, 5, 7 and 8 | Verdict |
| --- | --- | --- |
| No change | 70, 71, 61, 62 | |
| No spacing of commits | 55, 67, 60, 61 | The stall remains. |
| Leave the loop after one slow run | 44, 50, 48, 59 | Class loading or a pause would then park a busy object's events on disk. We did not measure that. |
| The shard's incoming events rest for 50 ms after a slow one | 69, 55, 52, 64 | It is about as long as a checkout. |
| They rest for 100 ms | 50, 55, 53, 63 | Chosen. |

Over seeds 1 to 8, the p99 of the second with the stall fell from 76 to 93 ms, to 55 to 68 ms. Events rest only until the handler proves slow, or has a quick run after a slow one.
So a quick handler's cold start or first pause costs a shard's events 100 ms, about once in a node's life. Calls, steps and schedules have no such rest. This was measured only in simulation.
