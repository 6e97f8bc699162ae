# Cheap rows and stores

## The problem

Once running work was [resident](transition-log.md), a checkout left about six rows: two or three stocks, a wallet, an order, an outcome and a used id, and its share of a journal block.
The budget for those, three stores and the log is 18 CPU-µs. In a profile at 5,000 a second, `Rows.get` alone took 35 µs, of which RocksDB took 19, and checkpoints took 26.

`RowsBench` plays one leader and three real stores with rows of those sizes. The machine was shared, at a load average of 15 to 65 on 32 cores, and each figure is one run. So differences under a fifth are noise.

## The object cache

The old cache held 4 MiB, took only rows that were read, and was emptied each time that it grew or filled.

| option | verdict |
| --- | --- |
| An exact LRU or a clock | Each eviction is a cache miss, and every checkout evicts, since it makes an order. Not built. |
| **A ring of cells, and an index that may forget** | Chosen. Eviction is no work. A row that is read in the older half is copied to the front, so new orders don't push out wallets in use. |

It takes rows as they are written, and has a tenth of the heap. In a later profile at 30,000 a second, reading objects took 3.1 µs a checkout, against 22.6 in the first.
What still reached RocksDB there was mostly the status of ended sagas, and work that overload had spilled.

We had meant to merge the slots, the cache and the two indexes into one table. In `RowsBench` the cache costs 1.0 µs a checkout, the indexes 1.0, the filters 0.8 and their false hits 0.8. The leader's
checkpoint needs the index anyway, so we left them apart.

Sagas' outcomes left the filters, which is a third of their keys. A start asks for the outcome only once the id is known to be used. The price is that asking for a saga that never ran goes to RocksDB.

## Compaction

We expected sorting and the calls through JNI to be the cost. They are 0.8 and 1.1 µs. **Compaction was about 20 of the stores' 35 µs,** and our usual profile did not show it, since its timer misses RocksDB's own threads.
Rewriting a row costs about 1 µs, so each rewrite of a checkout's rows on three replicas costs 10.

A million checkouts, in checkpoints of 2 MiB:

| merges start at | least runs merged | a run joins if it is | bytes written to a store for a checkout |
| --- | --- | --- | --- |
| 16 runs | 8 | no larger than the newer ones together | 1,616 |
| 32 | 16 | the same | 1,594 |
| 32 | 16 | within three times its neighbour | 1,335 |
| **32** | **12** | **the same** | **1,282** |

More runs alone gained nothing, which we had not expected: the old rule takes in each earlier result as soon as the new runs match it.

| change | µs a checkout, on three stores |
| --- | --- |
| Zstandard only in a window's whole merge, through `CompactionOptions` | It had been a fifth of compaction. |
| Adding keys to the filter in one loop with no branch on its contents | From 1.6 to about 0.6 |
| Touching 64 changes before writing them | From about 2.7 to 2.1 |
| **Those and the new merges, over 4 million checkouts** | **From 35 to 20.** About 11 are checkpoints. |

Two changes were not measured alone. Resident work's records count a quarter towards a checkpoint's size, since a generation does not keep them. And a new folder's first erasure waits a whole period: it came
after a minute, and took 3 to 6 µs in short runs.

70 MB of real journals, by LZ4's acceleration:

| | no compression | 1 | **4** | 8 | 32 |
| --- | --- | --- | --- | --- | --- |
| CPU ms | 34 | 120 | **84** | 81 | 68 |
| MB | 70 | 28 | **31** | 33 | 44 |

**The budget is missed.** Rows take about 4 µs, checkpoints 11, and compaction 9 once it has begun. The log took 11 µs at 30,000 a second, nearly all in the kernel's write and sync. Its copy took 0.2, so we left it alone.
Building checkpoints once could save at most 7 µs, less the cost of sending them, and would let one copy's damage spread.

## Filters that survive a restart

A store learns 65,000 keys a second, so a large one read RocksDB for every new key for minutes.

| option | verdict |
| --- | --- |
| Save them at a clean stop | It does nothing for a power cut. |
| Save them with every checkpoint | They can be larger than the checkpoint. |
| Save them now and then, and learn from the newer tables | Compaction mixes those into old ones. |
| **An image, and then each checkpoint's hashes** | Chosen. It writes at most 16 bytes a key. |

A filter that lacks a key gives a wrong answer. So the hashes are synced before the rows go in, and a file is used only if all of it is sound and it names the store's very position.

Saved bits would let someone test a guess at a deleted key. So each erasure deletes the file, and the filter is learned again beside the old one. That also leaves it in one stage.

## Ten times more data than memory

`checks/scale/cold` ran one node of two cores and 768 MiB with direct reads, over 17.9 million wallets.

| build | any wallet against cached, three times | CPU-µs, any wallet | cached |
| --- | --- | --- | --- |
| **As it is,** straight after filling | 68%, 57%, 90% | 261 to 296 | 148 to 193 |
| Merging at 12 runs while a store is often read, during an erasure | 62%, 61%, 74% | 288 to 340 | 174 to 199 |
| That with a higher pace (a3cdba09) | 54%, 64%, 73% | 277 to 316 | 152 to 178 |

The target is 70%, and the median of the first row misses it by two points. A like test of 0.3.0 gave 32%. Reads have left the loop: they now go ahead once the mean wait is 5 µs, where it was 30, and skip cached objects.
The readers take about four tenths of the node's CPU. Of that, 40% asks each sorted run's filter, and 30% is the kernel's read.
Merging sooner left 22 and 36 runs, probably because compaction gets no CPU from a node that is flat out. So we removed it.

In the first row, cached checkouts still caused reads, since the filters were overfull. Their share has since gone from a quarter of the stores' memory to three eighths. We have not filled a store again to measure that.

## Thirty minutes over 43 million objects

This is arithmetic, for 25,000 a second on nodes of 4 GiB. `checks/scale/endure` is the full run, which has not been made.

| | needed | available |
| --- | --- | --- |
| Filters, for 43 million wallets and 45 million each of orders and ids | 266 MB at 16 bits a key | 352 MB |
| RocksDB's filters and indexes for those | about 200 MB | 587 MB |
| Reads of cold wallets, on a node | 8,300 a second, and one core | This disk gave 47,000 a second. |
| Checkpoints and two rewrites, on a node | a quarter of a core | |

We ran a tenth of it twice, on nodes of one core and 768 MiB, through six short retentions. Both times a node peaked at 672 MiB.

| run | finished | p99 | disk's growth in the last third |
| --- | --- | --- | --- |
| 300 s on nine shards, with `eraseWithin` following the retention of 50 s | 95.7% | never | 8% |
| 240 s on three shards, with one erasure, at a load average of 65 | 100% | 179 ms | 25%, probably the log filling its 2 GiB |

In the first, the eraser had to rewrite every store each 12 s, and fell behind, so the script now sets `eraseWithin`. Its audit also took 410 for an expired saga as a broken promise, which is mended.
In the second every promise held. Neither shows that the p99 can be met.
