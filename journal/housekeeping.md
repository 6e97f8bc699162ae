# Housekeeping rides on other traffic

## The problem

Among 48 real nodes whose pairs seldom spoke, a checkout sent 23 frames besides replication: 8.3 parcels, 5.3 receipts, 3.2 pings and pongs, 2.3 requests and answers, and 4.2 of the
transport's acknowledgements. About 8 were needed. It made 13 commits, of which nobody awaited 6. Receipts and releases already waited a tick or two for a ride, but among 600 shards a pair
has a parcel only every few seconds.

An experiment stretched every time-out. That gave 13 frames and 8 commits, but it would have noticed a dead leader seconds late, and one period had a p99 of 1.3 s that nobody traced.

## Who needs to notice a loss

A late receipt looks like a lost parcel, so whoever waits for receipts lazily also notices losses lazily. The way out is that **only one end need watch.** A saga's shard already watches for its step's
receipt, and that rides on the reply. So the reply's sender can stop watching, provided that the step is never confirmed without its reply.

That did not hold at first, in two ways. Receipts are cumulative, so a later one could confirm a step whose reply was lost. And a receipt took effect on arrival, so a leader could commit it, and die
before it had handled the reply behind it. Its successor would then have had nothing to repeat.

So **a receipt for steps names the replies that go with it,** and counts only once those have been handled, in the same batch. If some have not arrived, the shard asks for them at the next tick. A new leader repeats its steps
at once, so it asks within three ticks. Its question also tells the other end who leads now, which used to take that end's own failure detector 640 ms.

A parcel that holds only such replies, or releases, is *patient*. It says so in one bit, from format 6 on. Its receipt may wait 4 s, and is worth no commit. A release at first waited 1 s for a parcel to go with, [which was a mistake](#an-independent-test).
What has waited long enough leaves among the next commit's outputs, and shares their writes. A release is still a numbered parcel in its step's lane, so it stays behind the step. Undos, their replies, events and bulk work are as prompt as before.

**Nothing lingers on a quiet shard.** The waits apply only after 16 awaited commits with no lull of 200 ms. Otherwise a test, or a user's script, that deletes an object after one saga would wait a second for no gain.

## What it gave

Simulated hosts, 2.5 ms apart, had one shard each, no routers and a provider with a median of 300 ms. Each figure is for one checkout, in one seed.

| | commits | writes to peers | parcels | lone receipts | pings and pongs | p50, p99 in ms |
| --- | --- | --- | --- | --- | --- | --- |
| 48 hosts at 5 a second each, before | 10.0 | 57.8 | 7.7 | 4.95 | 3.0 | 34, 50 |
| After | 6.7 | 42.5 | 7.8 | 1.10 | 3.3 | 33, 49 |
| 150 hosts at 42 a second each, before | 4.8 | 29.6 | 8.1 | 4.94 | 2.7 | 44, 69 |
| After | 4.6 | 23.5 | 8.1 | 0.01 | 3.0 | 44, 69 |

Three real nodes speak to each other all the time, and gained nothing that we could measure: 246 CPU-ms a second on each, before and after.

One of 18 simulated hosts lost power under 360 checkouts a second, in three seeds. The checkouts that took over 200 ms numbered 60, 75 and 133 before, with mean waits of 699, 716 and 641 ms.
Afterwards they numbered 72, 71 and 72, at 672, 707 and 623 ms. The longest waits were 1.7, 1.8 and 5.8 s before, and 2.8, 2.3 and 1.4 s after.

## What it costs

- A release that is lost, with nothing behind it, is repeated after 5 s. Its object can't be deleted until then.
- A new leader repeats all that was lingering, which among 600 shards is some hundreds of small parcels.

## What is left

Leaving out replication and the transport's acknowledgements, a checkout still sends 13 to 15 frames, where it sent 18 and needs 8.

| left | why |
| --- | --- |
| 2.6 releases | Each is a parcel of its own, even when it shares a write. [A parcel can't stay open across batches](resident-channels.md#not-built). |
| 3 pings and pongs | A gateway pings a leader that holds its request, every 180 ms. Nothing else shows that the request arrived, or that the link still works. Pinging every 420 ms after the first answer would save about one frame, by our estimate, and notice a death 240 ms later. Behind routers they share the bundles' writes. |

## Not built

| option | why not |
| --- | --- |
| The saga asks for its reply. | A new leader would have to find every saga that waits, spilled ones too. The unconfirmed step already is that list. |
| A new leader announces itself to every shard. | The announcement can be lost too, and it does nothing for a lost reply. |
| Counting replies owed for each channel. | A repeated step has no reply, a parked one has it late, and a split divides the count. |

## An independent test

**Waiting releases broke an everyday program.** On three real nodes with 150 other calls a second, a client deleted an object 300 ms after its saga had ended, and got 429 in 14 of 20 tries
(`deletion-follows-saga-on-busy-shards`). An event that deleted would have been listed as stalled. These are the writes a second of each of 48 simulated hosts, at their share of the peak, in one seed.

| a release waits | no routers | 3 routers |
| --- | --- | --- |
| 1 s, and then for a commit | 881 | 897 |
| **40 ms, and then for a commit** | 936 | 913 |
| A tick or two, as in 0.5.0 | 948 | 930 |

The waits of checkouts were the same. Among 600 shards a second's wait finds even fewer rides. The tables above predate this change.

We first took the last row, in 0ce32650, since it needs no code and the middle one can wait 200 ms for its commit. But `BadNeighboursTest` then failed. Over eight seeds, its checkouts' p99 averaged 59, 59 and 64 ms
for the three rows. That test's limit of 70 ms is near the edge with any of them: one, one and two of those seeds reach it.

A shard could also have asked for prompt releases once it had seen a deletion, but the first one under each leader would still be refused.

**No reply needed the fallback.** Twelve sagas and 200 calls a second ran on three one-loop nodes, through two pauses of 3 s, two kills and a split. The slowest saga took 1.06 s, and every count was exact.
By reading, one case is left to it: the saga's shard has split, the reply is for the upper half, and the receipt that says so is lost.
