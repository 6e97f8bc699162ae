# Rows and batches

## Problem

A checkout touches about 24 rows, on three replicas. RocksDB costs about 4 µs for each row that it takes, so writing
through would be 290 µs a checkout, against a budget of 240 for everything. Most of those rows live for milliseconds.

## Options

1. **Log the commands, and run them on each replica.** Triples the handlers' cost, and brings back determinism rules.
2. **Log the effects, and keep a map of recent rows on each replica.** Some hundred thousand small objects a second
   would live for seconds, which is the worst case for a generational collector. Not built.
3. **Log row changes, and index the log entries themselves.** Chosen. The index is a `long[]` and an `int[]`, so the
   collector sees only a few hundred byte arrays a second.

A change says whether its key is new. If such a key is deleted before the checkpoint, it leaves the index, and the
store sees neither a row nor a tombstone. About 3.5 rows of a checkout reach the store.

Journal entries are not rows. A batch's entries form one block, keyed by batch number, and each points back to its
owner's previous entry. As rows they would have been 11 more for each checkout. The price is that a page of a quiet
object's journal reads one block for each entry, and pages go only backwards.

Reads ride on a batch, even an empty one, rather than on Raft's read index. That is one mechanism instead of two, and
under load it is free. On an idle shard a read costs a sync.

## What the profile changed

Profiles are of one node under `checkout.json`, on a machine busy with other work.

| step | rate | CPU-µs a checkout |
| --- | --- | --- |
| Every replica indexes each batch as it applies it | 16,000/s | 616 |
| Followers keep batches packed, and fold them at the checkpoint; LZ4; huge pages; no store read for new step keys | 20,000/s | 457 |

We had guessed 7 µs a checkout for indexing on all three replicas. It was about 50: between two batches of one shard a
loop does enough else to evict the index from the cache, so each probe missed. The same work in one pass at the
checkpoint takes a fraction of that, and is off the loop. A follower that takes over pays it once, for at most two
generations.

A checkout is 3.7 KB of changes, mostly repeated names. LZ4 costs about 3% of CPU and shrinks the log, the wire and
followers' memory.
