# Four trade-offs, built both ways

`6762fd2` has each alternative behind a system property, and alternated with its parent `6d01ae7` three times on a quiet
machine. Each run was `bench checkout --sweep 500,20000,30000 --seconds 7` on three nodes of 4 cores, audited. Cells are
the three runs' p50 in ms, with the p99s after them.

| | 500 a second | 20,000 | 30,000 | CPU-µs at 30,000 |
| --- | --- | --- | --- | --- |
| **As built** | 6.2, 5.2, 6.1 (12, 11, 12) | 17, 13, 15 (96, 34, 52) | 30, 23, 29 (109, 73, 133) | 319 to 325 |
| Steps sent ahead | 5.4, 5.5, 5.4 (11, 10, 12) | 12, 13, 14 (35, 36, 36) | 26, 27, 23 (141, 99, 92) | 324 to 331 |
| 1 ms between batches | 7.3, 7.5, 7.9 (13, 13, 14) | 14, 15, 16 (37, 43, 40) | 26, 26, 32 (131, 97, 138) | 312 to 324 |
| Journal entries as rows | 5.6, 6.5, 6.9 (10, 13, 13) | 16, 20, 24 (58, 61, 197) | 53, 52, 50 (137, 152, 159) | 346 to 354 |
| Two shards for each loop | 5.3, 6.2, 6.2 (13, 46, 14) | 17, 18, 18 (47, 51, 73) | 33, 35, 60 (98, 134, 162) | 335 to 337 |

## Sending a step ahead of the saga's commit

The first step can't go ahead, since a crash would leave it with no saga, and a provider is never called ahead. With the
order [on the saga's shard](own-messages.md), that leaves only the debit: five commits rather than six.

The trial sends later steps on a third lane as soon as they are made. **It has no recovery**: a new leader would reuse that
lane's numbers, and would not know which steps may have gone. So it shows the most that the design could give, which is
about a tenth of the median, inside the spread of our runs, and no capacity. Making it safe needs a second kind of fence, and
undos for steps that may never have been sent. We kept the commit before each step.

## How long a batch waits

A wait of 1 ms costs 1.5 ms at low load, and saves no CPU at high load, where commits already take longer than that. A
batch goes as soon as the last has committed. [Threading](threading.md) has the same finding for whole rounds.

## Journals beside the state, or in time-ordered files

As rows, a checkout's eleven entries go through every replica's sort, compaction and sweep. That doubled the median at
30,000 a second, before any had even expired. They stay in blocks that expire whole, at the price of one read for each entry of a
quiet object's page.

Clients' keys were tried the other way in `530499b`, in the store alone: one file for each checkpoint in a family of their own, with the
oldest dropped whole. A variant let RocksDB join the small files. `StorageBench store` added 3,750 keys a round among other rows, one run each on a busy machine.
The key filter was too small for the store, as it is after hours at the peak.

| | CPU-ms a round | MB written a round | looking up a new key, µs | a repeated one |
| --- | --- | --- | --- | --- |
| 600 rounds, keys kept for 300: **beside the state** | 53 | 9.4 | 15 | 26 |
| Time-ordered files | 51 | 7.5 | 221 | 133 |
| The same, with small files joined | 52 | 8.2 | 17 | 24 |
| 1,500 rounds, all kept: **beside the state** | 66 | 10.9 | 21 | 37 |
| Time-ordered, with small files joined | 62 | 9.1 | 88 | 72 |

Files that expire whole save a fifth of the writes at most. But every call looks up its key, on the loop, and must ask each
file. That cost grows with the retention, and a day is 86,400 rounds. With a filter that fitted, a new key took about 1 µs in all three
layouts. Keys stay beside the state, and are [swept](store-layout.md#expiry-of-keys).

## Shards for each core

Twice the shards make four times the channels, and so smaller parcels and batches: 4% more CPU, and a longer median. One
shard for each loop stays the default. [Speed](speed.md#loops-and-shards-for-each-core) has the number of loops, and
[client routing](client-routing.md) the remaining trade-off.
