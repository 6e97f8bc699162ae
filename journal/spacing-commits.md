# Spacing commits, and syncing on the loop

## The problem

One host's share of the peak on 600 is 42 checkouts and 333 events a second. That is under 2% of a core at the prices of a busy node, but it took 59%. The host made over 200 commits a second, each for one or two turns.
A commit costs writes, syncs and wake-ups on three hosts, and code that runs after a sleep finds its caches cold. In a profile no method of ours stood out, and the kernel had over a third of the loop's time.

An experiment kept commits 8 ms apart. That saved 24% of the CPU and half of the syncs, for 16 ms on the median wait. We already spaced a busy loop's *rounds*, but a saga waits for some thirty of those, and for only six commits.

## When to space

| rule | verdict |
| --- | --- |
| Always 8 ms | A checkout on three quiet nodes would take three times as long. |
| By the share of the cores that is used | Three nodes at 500 checkouts a second use 22% of four cores, and must not wait. A small host uses about as much of one, and should. |
| By the chance that *all* cores are busy, which is that share to the power of their number | Chosen. It is 0.2% for the first, and over 20% for the second. The space is full from 15%. |

Three more rules keep it from doing harm.

- The space is at most four times what a commit takes at best, and at most 8 ms. So it follows the network and the disk.
- Nothing waits unless a quarter of commits end with the next already wanted. A caller who is alone would only wait for itself.
- A batch of 16 KB does not wait, [later 64](a-core-for-each-loop.md). We first left this out. Near the highest rate the cores are always short, and the median wait at 44,000 a second rose to over 50 ms, where 0.5.0 had 41.

## What it gave

Three real nodes, 2.5 ms apart, each took a host's share. They shared one JVM on a crowded machine, with a real disk. Variants took turns, and each figure is the median of four periods of 2.5 s. These runs were not audited.

| each node and second | CPU-ms | wake-ups | commits | writes | p50, p99 in ms |
| --- | --- | --- | --- | --- | --- |
| No spacing | 347 | 3,810 | 242 | 911 | 36, 58 |
| Spaced | 260 | 2,610 | 125 | 710 | 47, 75 |
| And no empty round after a commit | 262 | 2,620 | 125 | 714 | 47, 81 |
| And a lazier second follower, [which we dropped](light-load.md) | 262 | 2,370 | 124 | 636 | 47, 78 |
| And syncing on the loop | 232 | 1,720 | 124 | 633 | 47, 88 |

With a core for each node and data in memory, spacing saved only 8% of the CPU, and 28% of the writes. So it saves mostly syncs, and the network's work for each write.

On three nodes of 4 cores, these are the CPU-µs a checkout and the p50 and p99. The waits include 30 ms of the provider's. Each is the median of three periods of 2 s, before the rule of 16 KB, and waits varied by a fifth between periods.

| shards' rounds; clients' rounds; commits | 20,000 a second | 40,000 | 48,000 |
| --- | --- | --- | --- |
| 1.5 ms; 2 ms; not spaced, as in 0.5.0 | 380; 50, 83 | 224; 74, 148 | 197; 112, 231 |
| Free; 2 ms; not spaced | 388; 47, 76 | 224; 68, 118 | 198; 100, 197 |
| Free; 0.6 ms; not spaced | 391; 47, 69 | 228; 77, 142 | 193; 113, 291 |
| **Free; 1.2 ms; four commits' time** | 357; 50, 67 | 206; 64, 104 | 186; 103, 214 |
| Free; 0.6 ms; six commits' time | 350; 54, 88 | 211; 84, 130 | 190; 118, 283 |

So shards' rounds are no longer spaced. Loops without shards have no commits, and keep `RoundPacer`.

## Syncing on the loop

Handing a frame to the log's thread and back takes two wake-ups. A node with one loop now writes and syncs between two rounds, while that takes under 1.2 ms and the loop is under 40% busy.

A stuck disk must not silence the node. So the thread is only *lent*: after 20 ms the watchdog gives the loop a new one, and the old one ends when the disk answers. The thread ignores interrupts meanwhile, since one
from the application's code would close the log's file.

With three loops it gained nothing: 3.9 CPU-ms a checkout against 3.7, and a p50 of 10.5 ms against 9.4. The log's thread is then nearly always awake, and a loop that syncs holds up its other shards.

## Where the share stands

`skald bench share` ran twelve hosts and three routers on eight cores of a quiet machine, once for each row. Every audit passed.

| each host and second | CPU-ms | writes | share of a core | p50, p99 in ms |
| --- | --- | --- | --- | --- |
| Routers, [riding housekeeping](housekeeping.md) and spaced commits | 269 | 492 | 35.5% | 99, 159 |
| And no empty round, and the lazier follower | 256 | 419 | 33.0% | 96, 143 |
| And syncing on the loop | 228 | 429 | 30.3% | 93, 140 |

Without the lazier follower that is about 32%, by subtraction. **The target of 20% is missed.** The experiment that reached 21% sent events 17 to a frame, where 600 shards get them singly.

What stands in the way is the cycle itself. Every 8 ms a host wakes to read its router, to seal, for its follower's answer and for its partners' entries. That makes over three writes and about 2 ms of cold code. Only a longer cycle
would shrink it, and each millisecond of that adds about three to the median wait. The p99 on 600 poor hosts has no such room.

We did not let batches wait longer when only events await them. A host's sagas bring it some 300 things a second, so few cycles have only events.

## An independent test

**A stuck disk does not hold up a one-loop node.** One of three had forty syncs of 60 ms, and then one of 5 s. It answered HTTP in 5 ms during the long one, the slowest call took 121 ms, and its threads did not grow.

**Callers that wait for their answers pay for spacing.** Three nodes had one core each, on a crowded machine with a real disk. Each figure is one period of 2.5 s, unaudited, and such figures varied by up to a third between runs.

| callers | 1 | 4 | 8 | 32 |
| --- | --- | --- | --- | --- |
| Calls a second, spaced | 377 | 878 | 1,650 | 4,172 |
| Not spaced | 354 | 1,338 | 1,795 | 5,133 |
| Nor synced on the loop | 350 | 1,312 | 2,141 | 5,994 |
| One-step sagas a second, spaced | 248 | 544 | 844 | 2,735 |
| Not spaced | 252 | 682 | 1,128 | 3,082 |
| Nor synced on the loop | 245 | 720 | 1,385 | 3,547 |

So from four callers on, the two together cost a quarter to two fifths, or 1 to 4 ms a request. One core counts as short from 15% busy, which a host of 600 needs. We did not mend it: a shard can't tell such callers from
independent arrivals except by trying both ways in turn.

**Gaps with one loop are no longer than they were.** `skald verify --set loops=1` met three kills and three restarts, with all its processes on four crowded cores and one seed. The build before this work missed the 2 s four times,
with gaps of up to 4.5 s. This one missed three times and then twice, with gaps of up to 3.4 s. In the run that we kept, both misses came in the first 25 s, while the JVMs were cold. It has not been run on quiet cores.
