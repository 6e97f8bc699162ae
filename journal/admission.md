# How much new work a batch takes in overload

These rules have since been replaced by [one scheduler](scheduler.md). The measurements still explain its choices.

## The problem

On a slow, busy machine, the independent driver's `checkout.json` at 25,000 a second **collapsed** from a cold start: 16,300 finished a
second, the p99 was 16 s and 23% were refused. Searches for the highest rate had reached 32,000 on the same machine, so capacity was not it.

We blamed the pacer, which had just been reworked, and listed five ways in which it might hold a climbing load. All five were wrong. A faster
machine would not collapse at all, even at 48,000 a second, so we made a slow one: nodes of 2 cores, stopped for 5 ms in every 20. It collapsed with
every pacer calm. The build from before the rework did too, in three runs of four.

A log of each shard's queue showed the cause. Once a queue had stood for 60 ms, a batch took 28 starts rather than 112, to keep commits
short for [undos](bad-days.md#undos-at-twice-the-capacity). That rule was tuned where a commit then takes 5 ms. Cold nodes made 35 commits a second, so the
shard served 1,000 starts of the 1,900 that came, where it had just served them all. The queue could then never empty, and refused clients came back to deepen it.

So there were two stable states at one load, and any hiccup led from the good one to the bad. `OverloadTest` shows it in the simulation, with
a slow network: one burst of 500 starts, and the shard never recovered. We had already met this [among 100 hosts](separate-machines.md#a-hundred-hosts), and
had switched the rule off there without seeing that it was general.

## The first cure

| option | verdict |
| --- | --- |
| Shrink batches only once refusals begin | The bad state is as stable, only harder to enter. Not built. |
| Never serve less than the shard lately did | A cold shard has no such rate. Not built. |
| Never shrink them | No collapse. It is the second row below. |
| **The share grows with the batch's age, and is whole at 32 ms** | Chosen, until [the last section](#short-rounds-and-large-batches). A full queue is then served at 3,500 starts a second or more, until the whole quota is the limit. |

Three clusters ran side by side, slowed as above, at 15,000 a second. The machine itself slowed from round to round, and the later two rounds began with a backlog in any build.

| three rounds | finished a second | gave up after 429s | p99, ms |
| --- | --- | --- | --- |
| A quarter of the quota | 16,392; 14,243; 13,514 | 0; 34,567; 61,956 | 4,456; 13,599; 13,877 |
| All of it | 14,993; 17,176; 16,989 | 0; 222; 5,052 | 205; 7,795; 13,034 |
| A quarter, growing with age | 14,956; 17,513; 16,601 | 0; 539; 12,724 | 194; 8,806; 14,385 |

Over 15,000 means that a backlog from the warm-up was draining. With the fixed quarter, it grew in two rounds.

## Two targets that pull apart

At twice the capacity, 90% of it should still finish, and an undo's p99 should be under 50 ms. Small batches serve the second and large ones the first.

A profile in overload put a refusal at about an eighth of a checkout, most of it the kernel's write to the socket. At twice the capacity that alone
leaves 86%, so the rest must come from batches that are larger, and so cheaper, than those at which the capacity was measured.

These are single runs of `bench overload` on three nodes of 4 cores, with 1,500 more checkouts a second on one item to time undos.

| least share of the quota | clients' connections | finished, of the capacity | an undo's p50 and p99, ms | CPU-µs each |
| --- | --- | --- | --- | --- |
| 25% | On the shards' loops | 87% | 14, 58 | 239 |
| **40%** | **On the shards' loops** | 94% | 21, 73 | 234 |
| 60% | On the shards' loops | 101% | 25, 69 | 208 |
| 40% | On a fourth loop (`377225a`) | 107% | 16, 57 | 203 |
| 25% | Half of them there | 86% | 14, 62 | 274 |
| 40% | Half of them there | 96% | 16, 56 | 221 |

Without the probe, 25% finished 89.6% and 85.7%. In `flash-sale` it gave undos 43 ms, though the driver could not keep up with that hour's fast
machine, and 40% gave 89 ms. **No row meets both.** We chose the throughput then, since a cluster that finishes less than its usual load can't leave an overload, and a unit
that is resold 40 ms later harms nobody.

The loop for clients looks best, but it was full: it refused 31% where 50% was due, and the rest waited unread, for a p99 of 4.5 s. At 42,000 a second with no overload its
p99 was 124 ms, and 103 and 90 with half of the connections, against 67 and 1,160 without it in a noisy quarter of an hour. That is no clear gain for a thread that competes with the store.

Sending an undo ahead of the decision's commit would remove most of its wait. It is unsafe: a new leader repeats the refused call, and a service may accept it the second time.

## Short rounds, and large batches

We had taken the size of a batch and the length of a commit for one thing. Timing each part of a loop's round in overload showed that they are two.
The mean round took 1.8 ms, but **the round that a frame arrives in took 7 ms**, because a commit lets out all of its answers and calls at once, and
a parcel brings a whole batch's turns. An undo waits out about five such rounds. Small batches had helped only by making them shorter.

So the rounds are now cut directly, and the batch is kept large by other means:

- A round makes 12 writes to clients and services, or an eighth of those waiting.
- A shard whose queue stands gives each kind of work 200 µs.
- Its commits would then be many and small, so it holds a batch open while turns are left.
- The commit rate no longer limits new work, so starts give way while accepted work is waiting. A fifth of their quota remains, or a flood of events would starve them.

The machine's speed varied threefold that hour, so settings were switched every 2 s inside one run of `bench overload`. Each row is five or six seconds.

| writes a round | slice, µs | batch held, ms | finished a second | an undo's p50 and p99, ms |
| --- | --- | --- | --- | --- |
| All, with 40% of the quota, as before | 500 to 2,000 | 0 | 37,866 | 21, 67 |
| 12, with 40% of the quota | 500 to 2,000 | 0 | 42,281 | 21, 60 |
| 24 | 400 | 10 | 38,970 | 15, 41 |
| 12 | 200 | 8 | 35,060 | 10, 37 |
| 12 | 200 | 14 | 41,737 | 12, 36 |

Rates this short are noisy: in the next run, two rows that had been close gave 26,000 and two others 40,000. The undos' medians repeated.

| also tried | result |
| --- | --- |
| Short slices at any load | At 24,000 a second the median rose from 21 ms to between 24 and 34. They are for a crowd only. |
| A slice of at least a quarter of the rest of the round, so that a cold node still runs turns | It fed on itself, and undos' median was 28 ms against 17. A tenth does not with one leader on a loop. By the code it could with four, so no slice now exceeds its usual length. |
| Shorter kernel slices for the loops and the log's writer, and nice compilers and checkpoints | Undos' p99 was 43 to 55 ms, against 49 without. We had expected much of this. |
| **Sending what is ready before a busy round's turns, as well as after** | Undos' median fell from 17 to 14 ms. At 26,000 a second, a second's p99 averaged 88 against 121 ms, and then 68 against 74. Among 25 hosts, the rate and the packets did not change. Kept. |
| Handing frames to other loops early, and nothing else | 109 against 121 ms. Not kept apart from the last. |
| Holding a batch for 14 ms | Whole scenarios gave 106% of the capacity, and undos of 60 ms in `flash-sale`. |
| **For 10 ms** | 100%, and 50 ms. Kept. |

What remains of the undos' tail is the first second of a sale, when thousands of connections open and code is compiled again. In the run that gave 60 ms, one half-second had
a p99 of 106, and the rest 22 to 49.

The first test of this passed with all of it switched off, since refusals cost nothing in the simulation. It now counts commits too. No test times an undo; `flash-sale` does.
