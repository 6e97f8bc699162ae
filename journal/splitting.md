# Splitting a shard

## Problem

A cluster founded with 12 shards can't use more than 36 replicas' worth of nodes. A shard must therefore be halved while
sagas, fences, schedules, calls and messages are under way, without copying its data, and at no cost to shards that never split.

## The sequence

1. The leader waits until both followers have just answered, and asks all three replicas for a checkpoint.
2. It stops running turns, and commits a last batch for the whole.
3. It commits the split entry. The upper half's state is, by definition, the state just before that entry.
4. Each replica that applies the entry checkpoints at that point, and gives the new shard hard links to its files. The new
   Raft group goes on from the same index, term and batch number, so journal pointers stay valid.
5. Each half hides the other's rows from every listing of keys, and deletes them through its own log.

The filter in step 5 is in one place, `Rows.keys`, which all due queues and listings use. It is off unless the sweep's row
exists. `Ownership` switches over all tables with no default, so a new table does not compile until it says where it goes.

## Founding the upper half

The first plan only kept the parent's checkpoint behind the split until the local clone was durable. Working through it
showed a hole. A and B commit the split, and A clones. B crashes first. The parent runs on, and B and C later catch up by
snapshot, which skips the entry. The upper half now exists on A alone, while the parent sweeps its rows away.

| option | why not |
| --- | --- |
| Copy the upper half's rows through a new log | The pause grows with the data. |
| Stop the lower half until two replicas report a clone | Needs a durable state that later leaders resume, and doubles the number of keys that wait. |
| No replica checkpoints the parent past the split until its own replica of the child has applied an entry | Chosen. |

A committed entry of the child proves that two replicas hold it. So any snapshot that skips the split comes from after that
proof, and a replica that takes one can safely start the child empty. It also makes replay the only recovery path: after any
crash, the entry is applied again and the clone offered again. A child that already has something declines it.

The price, [since removed](bugs/unstarted-half-stalls-parent.md), was that the parent stalls, once its unsaved batches reach their bound, if the child can't start. That suggested a
deadlock: two nodes stalled in replay, waiting for a child whose guard waits for a third node that has not reached the split.
So a child that the map names starts empty after 3 s, which lets it answer its peers, and still takes a clone that comes later.
An empty replica never stands, so starting early is always safe.

**The restart guard is waived for a new child.** With it, a node that died in the split's last moments would keep the upper
half down until it returned. The guard protects promises made in an earlier run. If neither peer had the split entry when the
parent's replica started, the entry was not committed then, so no earlier run can have been in the child. A replayed split
never meets this test.

## Channels

**The receiver splits.** A receipt carries the end of the receiver's range, and a sender's channel row carries the end that
it last knew. The node's map chooses a range only for hashes that no channel has ever carried. We meant to copy unconfirmed
parcels to the new channel, but a backlog can be 64 MB and an entry only 16 MB. They are shared instead, and the last channel
to have one confirmed deletes it.

**The sender splits.** The upper half's messages must not pass those that the same objects sent through the parent.

| option | why not |
| --- | --- |
| The child inherits the parcels, and resends them under the parent's id | Two senders on one channel compete for its receipts. |
| The child sends nothing until the parent says that all is confirmed | One unreachable receiver stops all the child's messages. |
| The child's first parcel on each channel names the parent's count, and the receiver waits for that many | Chosen: no extra message, and only that channel waits. |

One such condition is enough after any number of splits. If a channel has parcels of its own, they were behind its own
condition; if it has none, the next child takes over the condition as it is.

**Requests** carry the end of the range that the gateway had in mind. The leader compares one number for each frame, rather
than hashing each key again, and the gateway regroups.

## The pause

Three nodes of 4 cores on one machine, 10,000 audited checkouts/s, all 12 shards split in turn. Each figure is the slowest of
the reads sent every 4 ms to keys of that half. There was one run of each, on a machine that was busy with other work.

| | lower half, median / longest | upper half | checkouts' p99 |
| --- | --- | --- | --- |
| First version | 83 / 181 ms | 289 / 503 ms | 272 ms |
| With the early checkpoint, and an election as soon as a peer appears | 87 / 180 ms | 209 / 398 ms | 257 ms |

Neither run had a failed request or a broken promise. The two changes were not measured apart. What remains was not
profiled. The likely parts are the last checkpoint's syncs, and creating the child's empty RocksDB on its loop only to replace it.

## With real faults

`skald verify --rate 300 --set shardsPerNode=16` splits 12 shards towards 48 while nodes are killed, wiped and rolled back. Two
runs broke no promise. On quiet cores, service returned 8 to 9 s after all nodes were killed. On cores with five times more
work than they could do, it took 84 s, for all shards alike, and leaders kept timing out. No run without splits was made
under that load, so their share in it is not known.

## What went wrong

The first 300 seeds broke no promise, but 19 never settled. An order was tried only at the moment that it arrived, and needed
both followers to have just answered. On an idle shard, the directory's one-second beat kept missing the heartbeats' for up to
76 s. The leader now keeps the order and tries at each tick.

`simulation/planted/split-*.patch` each remove one of the rules above. Five were caught by seed 135. The two about founding,
the parent's hold and the limit on waiving the guard, got through until seeds 2,486 and 2,524. A few hundred seeds would miss
them, so each now has a scripted test that fails at once.

## Not done

Shards never merge. Splits follow the count of nodes, not heat. The hash range is always halved. Journals and clients' keys
are not divided, so a move soon after a split copies both halves' worth of them.
