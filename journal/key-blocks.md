# Clients' keys in blocks

## The problem

Each idempotency key was a row of about 80 bytes. Three replicas folded it, sorted it and gave it to RocksDB, which then rewrote it in every compaction. In [the experiments](what-raises-the-rate.md),
ignoring keys took an event from 23.0 CPU-µs to 13.8. A sketch that put them in the journal's blocks saved 4 to 6, but it never saved its table or answered a repeat.

A real design must find any of a day's keys, which for one shard at the peak can be 2 billion, in bounded memory.

## Options

| option | verdict |
| --- | --- |
| Keep the key only in its journal entry | A journal may be kept for less time, is blanked, and ignores a raised retention. Not built. |
| A flat file of hashes for each checkpoint | A day has 14,000 of them to ask, and snapshots, backups and the check for damage would each need a new kind of file. Not built. |
| Buckets of hashes, joined by RocksDB's merge operator | Buckets that suit one checkpoint hold over a megabyte each in a full window. Not built. |
| The leader builds the index and logs it | Followers would do nothing, but every merge would pass through the log, and a new leader would have no filter. Not built. |
| Whole rows in pages by hash | It saves a repeat one read, but each merge moves 88 bytes a key and not 12. Not built. |
| **Blocks that are written once, and an index that Java merges, both as large rows of RocksDB** | Chosen. |

`Rows.append` encodes the row at once into a section of the batch. A follower copies that section, and never folds or sorts it. A checkpoint cuts it into blocks of 8 KiB, and writes one run of the index.
Both go into a second column family of the keys' [window](more-data-than-memory.md#expiry). So expiry, a raised retention, erasure, splits, snapshots and backups needed no new rule.

- A run divides the hashes evenly into pages of about 128 entries. So building and merging it compare nothing, and a look-up needs no search.
- Each page has a Bloom filter in a small row of its own. Without those, a store whose filters in memory have overflowed would read a page of every run for each new key.
- Runs are merged on the store's thread, a million keys at a step. Readers take the new list of runs before the old files go, and a missing page counts as damage, never as an absent key.
- Both forms of a key have one hash, so they share the window's filter. Keys of format 5 cost no second look-up, and are not converted.
- A lost filter is learned from the blocks and not from the index. A merge could move entries behind the cursor, and the filter would then deny a key that exists.

The price is that no scan finds such a row. The simulated store hides them from scans too, so that seeds find any code that relies on one.

## Measured

**Three nodes of 4 cores and 4 GiB,** on a quiet AMD EPYC virtual machine, took 200,000 events a second in an open loop. Batches had 400 events for 2 million customers, with a Zipf exponent of 0.8, and a tenth were forwarded.
Each figure is 15 s of a new cluster after 24 s of warm-up, without the compiler's threads. The variants were switches in one build, and took turns. Every event got 200, but the states were not audited.

| CPU-µs an event | in all | loops | stores |
| --- | --- | --- | --- |
| Keys as rows | 31.6; 32.7; 32.3 | 21.1; 22.4; 22.4 | 7.3; 7.4; 6.8 |
| Keys in blocks | 30.4; 30.6 | 23.0; 22.8 | 4.5; 4.6 |
| And look-ups whose cache misses overlap | 30.9; 30.7; 30.7 | 22.5; 22.7; 22.8 | 5.0; 4.9; 4.9 |

**That is 5%, where the sketch had promised a fifth.** The stores lost a third, and the loops nothing. These runs end before RocksDB's first compaction, which is where rows cost most.
`KeysBench` goes on past it, with one leader, one store and nothing but keys. It ran on two cores of a crowded machine, so compare only within a row.

| for each key | rows | blocks |
| --- | --- | --- |
| The store's threads, from 5 to 30 million keys, µs | 1.4 to 2.0 | 0.7 to 1.0 |
| The loop, over the same keys, µs | 1.7 to 2.0 | 1.5 to 1.7 |
| Bytes written | 176 | 124 |
| Bytes stored while the window is open | 74 | 64 |
| The loop, with 12 MiB for filters and cache, µs | Over 110: it had not done 5 million after ten minutes | 13 for the first 5 million, and 29 for the next |
| **A repeat of a random old key, with cold caches, µs** | **47 to 102** | **89 to 258** |

Overlapping the misses showed only here: the loop took 1.1 to 1.3 µs, against 1.3 to 1.6.

## What it costs

- **A cold repeat takes twice as long.** It asks about ten runs' filters through JNI, and then reads a page and a block. Recent keys, which are the ones that clients repeat, are in the first runs asked.
- So does each new key that passes the filter in memory. That is 1.1% of an event's CPU. Fewer runs would trade it for merges, and a better filter would be learned again at the upgrade.
- **A full window is larger.** Rows were then rewritten with Zstandard, which once took short keys with equal bodies to 15 bytes. Blocks stay in LZ4, at 50 bytes a key here, and the index takes 14.

## Kafka's keys

A sink's repeat can come under another key, so each record scanned the store for the keys of that record. That kept them out of the blocks, and cost more than all the rest of the event.
Each record now has a chain of appended links. One row with the whole list would be simpler, but a client could make it grow without bound.

Keys of format 5 have no links. We did not want to guess when they have gone, so the leader looks: it scans until one page of the sorted table shows that none is left.

At 15,000 records a second on a crowded machine, in one run each, the loops took 169 µs a record before and 85 after. Most of the 85 is the fixed cost of rounds at so low a rate.
In a profile at 45,000 a second, the links and the key's regular expression took 7% of the CPU.

## What we got wrong

We took the 40% for the cost of storing keys. But ignoring a key also skips its two digests, its look-up, and a third of the batch's bytes, and a real design keeps all of those.
We also expected 0.2 µs a key from the store, and got 0.7. A third of it is compressing and writing the blocks, a third is merging, and a sixth is the filter in memory.

## An independent tester's review

We found no fault.

| what was tried | how |
| --- | --- |
| Repeats, other bodies and a sink's replays | `keys-through-roll-and-restore`: about 40,000 calls, through the roll from 0.5.0, splits, kills, empty disks and a restore |
| Death in a checkpoint, a merge or a window's drop | One store was killed 77 times in 2,059 checkpoints' worth of entries, beside a reader and the eraser, while its keys' lifetime went up and down. No sampled key was lost. |
| Erasure | With a retention of 8 s, keys and answers had left every file of three nodes 15 s after the last call, also after a split and a kill. After an outage of 36 s it took 52 s, since a [gap](suspended-leaders.md#the-last-two-cases) keeps its window. |

A disk that really fills during a merge was not tried. `FileFaultsTest` fails a merge's file operations.
