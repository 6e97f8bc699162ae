# The store's layout

## The problem

At 50,000 checkouts a second, each of a node's twelve replicas checkpoints about 15,000 rows with
hash-ordered keys and 300 journal blobs of 12 KB every second. Leaders read on the loop, half the
time for keys that are absent. Every millisecond of CPU a checkpoint costs is 1.2% of a core.

`StorageBench store` plays one replica, and a round is one second of that load. CPU includes
compaction. The machine was a shared AMD EPYC virtual machine with a load average of 17 to 45, and
each figure is one run: differences under about 10% are noise, and rows compare only within a table.

## Compaction

600 rounds of rows alone (2.7 MB a round), with LZ4 in the last level:

| Style | CPU ms a round | MB written a round |
|---|---|---|
| Levelled | 94 | 12.8 |
| Universal, RocksDB's defaults (4 runs, merges of 2) | 95 | 12.7 |
| Universal, 8 runs, merges of 4 | 92 | 10.4 |
| Universal, 16 runs, merges of 6 | 82 | 9.5 |

Over 300 rounds, dropping LZ4 from the rows took 80 ms to 69, for about a fifth more disk. Then:

| Runs, merge width, other changes | CPU ms | MB | Read of an object, µs |
|---|---|---|---|
| 6, 3 | 90 | 11.0 | 10.8 |
| 10, 4 | 92 | 10.7 | 12.2 |
| 10, 4, blocks of 8 KiB | 83 | 10.7 | 11.3 |
| 10, 4, a hash index in each block, restarts every 4 keys | 90 | 10.8 | 10.4 |
| 10, 4, a cache of 32 MiB rather than 192 | 83 | 10.7 | 11.0 |
| 16, 6 | 83 | 9.2 | 12.3 |
| 16, 8, 8 KiB, hash index, 400% space (a later batch of runs) | 70 | 7.8 | 10.1 |
| 32, 16, 8 KiB, hash index, 300% space (the same batch) | 68 | 7.8 | 11.6 |
| **16, 8, 8 KiB, hash index, 200% space** (run apart) | 61 | 8.7 | 10.6 |

We expected fewer runs to make reads much quicker, and a larger cache too. Neither did while the page
cache held the files. Compaction is three quarters of the CPU, at roughly a microsecond for each row
it rewrites. That is about 0.7 of a core on each node at the full rate, and it grows with the
logarithm of the store's size. Larger checkpoints and fewer rows are the levers that are left.

Compaction runs in [the idle class](background-work.md#the-bad-minute), so it uses what the loops leave. If it falls 48 files
behind, checkpoints wait for it, which slows the shard and so frees the CPU.

## Absent keys

The single filter of this section has since become [one for each window](more-data-than-memory.md#a-new-key).

We assumed that RocksDB's Bloom filters made these nearly free. They cost 14 µs, because each sorted
run has its own partitioned filter and every probe misses the CPU's cache. Whole filters took 8.6 µs,
but on a large store one cache miss would then load megabytes on the loop.

One filter in Java over the whole store, with all of a key's bits in one word, takes **0.5 µs**.
It has a fixed size (a 48th of the stores' memory, good for 1.5 keys a byte), because growing means
scanning every key again. A store that outgrows it slides back to RocksDB's cost, which at the full
rate and 24 hours of retention it will. After a restart or a snapshot it is learned again, 32,768
keys at each checkpoint, and is not used until then. Small fresh files keep whole filters, and large
merged ones have partitioned filters.

## Getting rows in

| Way | CPU ms a round |
|---|---|
| **Build a file and ingest it**, one JNI call a row through direct buffers | 92 |
| One write batch built in Java, one JNI call, skip-list memtable, flush | 88 |
| The same with a vector memtable | 95 |

We expected ingestion to win clearly, and it is a draw. It stays because it needs no memtables, and
because a full disk fails a file that is simply built again, where a failed flush stops the database.
The position is a row in the same file, so the checkpoint is atomic. RocksDB drops a file it has built
from the page cache, so we read it back before a loop needs it.

## The journal

Flushing would put all retentions in one file, so files would overlap and need compaction. One
ingested file for each retention never overlaps another: it goes straight to the last level and is
deleted whole. A note among the rows gives each file's latest expiry, so expiry reads no journal.
300 blobs added about 22 ms a round. LZ4 was free (90.5 ms against 89.2), so it is on.

Java can't ingest into two column families at once. The journal goes first, so after a crash it may
be ahead of the position. That is harmless: its rows are committed, and replay writes the same ones.

A quiet shard would make thousands of tiny files a day, so small files are joined in groups.

## Expiry of keys

This sweep could not keep up, and [windows](more-data-than-memory.md#expiry) have replaced it.

Java has no compaction filter, and RocksDB's own expiry uses the local clock. Each checkpoint instead
sweeps a stretch of each expiring table. Hash order makes a stretch a fair sample, so its length
follows the share that had expired, from 128 rows when none has.

With a lifetime of 20 rounds, the store measured 106, 132, 150, 125, 84 and 81 MB at every 60th round,
at 78 ms a round. With nothing expiring it reached 633 MB, at 59 ms. So once rows expire as fast as
they come, sweeping adds about a third.
