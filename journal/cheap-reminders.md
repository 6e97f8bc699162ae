# Cheap reminders

## The problem

Tidewell's two million reminders must fire within 10 s beside its peak, which leaves about 10 µs of a loop for each. An independent tester measured 14 to 16 µs on 0.5.0, and 34 to 48 after a change of leader.
When a node died during such a burst, the last reminder was over 213 s late, and the uneven work split two shards for good.

| share of all CPU in a burst of 600,000, % | before | after |
| --- | --- | --- |
| Reading objects | 16 | 4 |
| Scanning and decoding timers | 17 | 17 |
| The handler, its guards and its JSON | 7 | 7 |
| Removing the schedule, and the journal | 6 | 5 |
| Sealing, sending and applying batches | 19 | 23 |
| Stores and the log | 23 | about 30 |

## Knowing that nothing is overtaken

An object's occurrences fire [in the order of their times](owed-occurrences.md). The queue is in order of *due* times, which are later for a schedule that has been put off. So a firing may have to look for an
earlier occurrence of its object, which opens a RocksDB iterator and costs about 35 µs. In 0.5.0 every firing of a shard did so:

- for 15 s after an election, however late it fired, since a new leader did not know what the last had put off;
- while any one schedule was failing, paused, behind, or waiting for a slow handler.

| option | verdict |
| --- | --- |
| Store one bound for the shard | It mends the first case only. One failing schedule among millions is normal. |
| Have a new leader scan the queue | It would read the whole burst twice, and be slow until it had. |
| Count each object's schedules in its row | It does nothing for an object that has two. |
| Keep a few schedules in the object's row | It would also save one of a firing's two deletions. Not built: listings, purges and upgrades all read those rows. |
| **Store a bound for each of 1,024 groups of objects** | Chosen (`PutOffs`). Its rows are read on first use, and written only when something is put off. |

A hundred failing objects on a shard then slow a tenth of its firings. What format 5 had put off has no such row, so occurrences from before the upgrade keep the old rule, under one stored bound.

An interval that has fallen behind is itself put off at each occurrence, so it would still search every time, just when it has to catch up. An object whose search finds no other schedule now notes that in its row.
In virtual time, 1,060 occurrences took 1,020 scans without the note, and under a quarter of that with it. **An object with several late intervals still searches at each firing.**

**A wrong guess.** We first wrote the shard's bound with its next change to a schedule. Reminders that were set just before the upgrade then met a new leader with no bound. It is now written at the first tick of format 6.

## Reading objects

We meant to replace RocksDB's `MultiGet` by a scan, since a burst goes in the order of its objects' rows. But the objects should not have come from the store at all. Their cache has a tenth of the heap,
which was divided among *replicas*, and only leaders cache anything. So a node of 4 GiB used a third of it, 24 MB a shard, and the peak has 222,000 customers on each.

Leaders now divide all of it. Their number changes at each failover, which is the worst time to empty a cache, so `RowCache` changes its size by moving references to its segments.

## What it gave

The machine was crowded, so the three nodes of one cluster ran three builds, and each led one shard. These are µs of a node's loop for each reminder that it fired, in four bursts.

| build | |
| --- | --- |
| Before | 13.7; 13.0; 11.5; 11.8 |
| The larger cache, and sorted arrays in place of two trees of keys | 11.7; 10.5; 10.1; 9.6 |
| The same, with bulk batches sealed at 64 KiB, so that they are still in the core's cache | 11.8; 10.9; 10.0; 8.9. Not kept. |

With all shards handed to one node as 600,000 fell due, a reminder took 61.6 µs before and 22.6 after, against 17 without a hand-over in both runs. A new leader's cache is empty.
On a calmer day the check `new-leader-fires-reminders-slowly` gave 7 µs, and 10 after the hand-over.

When a node was killed 2 s into a burst of 1.2 million, the last fired after 21.7 s before, and 13.0 s after. The survivors' loops took 29 and 17 µs for each, of which a quarter is now reading objects from the store.

## Bursts and splits

The planner weighs a shard by its turns. But the rate at which a backlog is worked off shows how much time a node has to spare, and nothing about demand. A firing that is over a second late now counts for no load.
We did not leave out all bulk work, since schedules that keep up are real load.

## What is left

Scanning timers is 2 to 3 µs, most of it inside RocksDB's iterator. Each firing leaves two tombstones, an object and a journal entry on three replicas. Timers in blocks, with lazy cancellation, would
save both the scan and a tombstone, but would have to order and erase what a block holds.

## An independent tester's review

In `keys-through-roll-and-restore`, each of 43,600 calls set a reminder on one of 3,000 objects, and a few had slow handlers. All fired once and in order, through the roll from 0.5.0, splits, kills and a restore.
The fuller caches were judged only by reading: their sum is the same tenth of the heap, which a node that led every shard could already fill.
