# Scanning keys in order

## The problem

Recent changes are held in a hash index, so a scan of any range walked every change since the last checkpoint, and copied both open batches. Paging a collection and
refilling a queue of timers both scan. A collection that is used as a queue was worse still: each scan began at its start, and stepped over every entry ever removed.
Deleting an object with 3 million entries gave other work a p99 of 3.9 s.

## Options

| option | verdict |
| --- | --- |
| A `TreeMap` of recent keys | Not built. By estimate it takes 100 bytes a key, which is several times the bound on a shard's recent changes. |
| Sort the index for every table | Not built. Checkouts would pay for tables that they never scan. |
| Sorted runs of places in the index, made when a table is first scanned (`SortedKeys`) | Chosen. It takes 8 bytes a key, and nothing for other tables. |

Tombstones lie in three layers: the open batches, the index and RocksDB. Skipping them in each would have been three mechanisms, and RocksDB's can't be seen from outside. So the
leader remembers which ranges it has found empty (`EmptyRanges`), and a put shortens any range that it falls in. Draining a queue of 3,000 stored entries, one scan for each, now visits
fewer than 9,000 stored rows (`RowsTest`), where the old scan must visit 4.5 million.

## The price

The first scan of a table after a checkpoint sorts all of that table's recent keys on the loop. We have not measured the worst case, which is a whole generation of one table.
