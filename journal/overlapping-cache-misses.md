# Overlapping cache misses

## The problem

With all running work resident, the shard loops still took about 97 CPU-µs a checkout at 25,000 a second. That was three times the sum of their parts' hot loops, and [the budget](transition-log.md) is about 35.
The profile was flat. Only LZ4 had over 4 µs of its own, and many of the next methods hardly compute, such as `SagaMachine.allAre`. They are the first to touch a saga after it has waited for milliseconds.

## What we chose

**The inbox decodes up to 32 messages at once, and short loops read what those will need:** sagas and their branches, steps' keys, and objects' cached rows. Calls that have ended do the same for their sagas.
A turn would wait for each miss in turn, but the misses of one short loop overlap. The loops change nothing, so a mistake in them can only cost time.

The one new rule is that messages decoded ahead go when their parcels are dropped. `lookahead-outlives-parcel` plants the opposite.

## What each change gained

Three leaders ran Tidewell's checkout on one thread, with no log, store or sockets. Twenty checkouts start in each round, and the provider takes 50 rounds, so about 1,000 are in flight.
The machine's load was twice its cores, and one build took 46 µs in one process and 54 in the next. So the builds ran in one JVM, each in its own class loader, and took turns every 200 checkouts.
A figure is the median of 500 ratios to the first row of its table, with the quartiles. Each row adds one change.

| change | time | allocated, KB |
| --- | --- | --- |
| Before, at 48.4 µs | 1 | 30.0 |
| Less garbage: no verdict's label without a trace, no concurrent map for a step, a kept checksum, and an outcome encoded once | 0.978 (0.94 to 1.02) | 28.7 |
| Keys and calls are their own table entries, in a `LinkedTable` | 0.957 (0.91 to 1.01) | 28.5 |
| Replies' sagas are read ahead | 0.939 (0.90 to 0.98) | 28.9 |
| So are steps' keys and objects | 0.918 (0.88 to 0.96) | 29.2 |
| So are ended calls' sagas | 0.910 (0.87 to 0.95) | 29.0 |

| change | time | allocated, KB |
| --- | --- | --- |
| All the above, at 42.5 µs | 1 | 29.0 |
| A saga's waiter and input, and a row's second line, are read ahead | 0.990 (0.96 to 1.02) | 29.4 |
| No streams in `Plan.each` or for a start, and one copy less of a journal block. This build also had smaller methods in `Output`, which we left out. | 0.978 (0.95 to 1.01) | 29.0 |

**Real nodes showed no gain beyond their noise.** They had one crowded core each, at 6,000 checkouts a second, where a round has few messages to overlap. We did not measure a higher rate.
The builds took turns. In the new one's second run the driver was saturated and the nodes refused work. We did not find what began that.

| build | shard loops, µs | all, µs | p99, ms |
| --- | --- | --- | --- |
| Before | 117; 134; 125; 124 | 395; 406; 401; 393 | 148; 190; 156; 221 |
| After | 121; 128; 109; 105 | 393; 399; 377; 356 | 323; 16,490; 118; 1,354 |

## What failed

| option | result |
| --- | --- |
| LZ4's acceleration 4, for batches | 0.975 against 0.978, for 1,119 logged bytes against 991 |
| The parallel collector, whose barrier has no fence | 52 µs against 54, in separate processes, which is within their noise |
| Prefetching new objects for writing, from 512 bytes ahead | 61 against 54, likewise |
| The JVM's usual limits on inlining | 47 against 54, but its best run was 46 against 42. We can't tell. |

## What is left

**The budget is missed by far.** We had hoped that misses explained the factor of three. But this loop already takes 40 to 50 µs once all the parts run together, and the methods that we take to be waiting for memory were about a quarter of it.
Afterwards, of 37 µs: rows and batches 10 (3.7 of it compressing and copying the batch), values and JSON 5.7, sagas 5.5, objects 3.0, channels 2.9, the journal 2.2, calls 1.6, and guards 1.5.

- No record, entry or row was made smaller. Packing a saga's branches into arrays was not tried.
- Images of sagas took 0.7 µs. Fewer would make every checkpoint save more records.
- On real nodes at 30,000 a second, key filters took 1.8 µs, and are not read ahead. `CoreWaits` took 1.5, half of it opening its file, which each loop does 50 times a second.
