# More data than memory

## The problem

A day at Tidewell's peak is about 21 billion keys. Three things broke long before that:

- Expired keys were found by sweeping, at most 131,072 rows a checkpoint. At 80,000 keyed events a second and a retention of 10 s, a store held 10.2
  million where 1.6 were due.
- One key filter of a fixed size covered a whole store, expired keys included. Once full, every new key asked up to 16 sorted runs.
- Each read that missed the caches stopped its loop. Cold keyed events ran at a seventh of the cached rate, and at a thirtieth with 0.5 ms more a miss.

## Expiry

| option | verdict |
| --- | --- |
| A sweep whose budget follows the rate of new keys | It would keep up, but reads each row at least twice, writes a tombstone for it, and leaves up to twice the live data. |
| A compaction filter | Java has none. |
| Keys that carry their time, stored by that time | It does nothing for clients' own random keys, which are most keys. |
| **A column family for each quarter of the retention, by time of expiry** | Chosen. Dropping one costs the same however many rows it has. |

Windows go by expiry and not by the time of writing, so that a purged saga's row lands on its earlier version. A running saga has no expiry, and
stays in the default family. Its end needs a tombstone there only if a checkpoint caught it running, which a small filter of its own tells.

Java can't ingest into two families at once. Windows go first and the position last, so after a crash they may be ahead of the position. That is
harmless, as it already was for the journal: the rows are committed, and replay writes the same ones.

## A new key

Each window has its own filter, which grows in stages and goes with the window. When filters have used their share of memory, the oldest window's is
given up. A full window is merged into one run, so it then costs one of RocksDB's filter probes. The cost of a new random key is thus bounded by the
number of windows, five or six, and not by the number of keys. It can't be free: telling a new random key from N old ones takes about a byte of
memory for each, or a read. Filters also take memory only as they fill, where they took a quarter of the stores' share from the start.

## Bytes

One replica after 70 s of `bench events`, whose keys are short counters and whose bodies are all alike:

| | bytes a row |
| --- | --- |
| A key in a fresh file, as all keys were stored before | 54 |
| A key in a full window, with Zstandard at level 1 | 15 |

Only a repeated request reads a window's rows, so compression costs reads little. A random UUID as a key, or a body that differs each time, adds bytes
that no compression removes. The same replica's journal was 8.1 MB raw:

| journal's compression | MB | CPU ms beyond none |
| --- | --- | --- |
| **LZ4** | 2.37 | 9 |
| Zstandard, level −1 | 1.92 | 13 |
| Zstandard, level 1 | 1.78 | 21 |

That is about 20 bytes an event with LZ4. Every checkout would pay for the other 5 on three nodes, so it stays.

RocksDB also compresses a window's early full merges, which was 18% of compaction's CPU in a short run. We tried to switch compression on only for the
last merge. Java's `setOptions` sends the enum's Java name, which RocksDB rejects.

## Cold reads

| option | verdict |
| --- | --- |
| Always read on other threads | It parses every parcel twice and wakes threads, for clusters whose data fits in memory. |
| Try the cache on the loop, then hand over | A cold read would pay for its filters twice. |
| **Read ahead only while reads have been waiting** | Chosen. A warm store's path gains one comparison and two readings of the clock. |

Queued requests and parcels name their rows, reader threads fetch them, and the queue holds the work back until then. Fetched values are kept inside the
store, and dropped at each checkpoint, so the core can't see a stale one. Refusals still come before any read.

At first the request queue stayed strictly in order. In the simulation, where one read in 64 is twenty times slower, every request then waited for
the slowest read ahead of it. Ready requests now pass, unless they follow another call. Parcels stay in order, because a split's two channels rely on it.

The first signal was the share of reads over 80 µs. A crowded machine switched it on for data that was all cached, which cost 2% of the CPU. It is now the
mean wait.

### Measured

`bench cold --wallets 12000000 --seconds 6`, on three nodes of 4 cores and 768 MiB that shared one virtual disk. A data folder held 2.3 GB, which is three times a
node's memory and twenty times its stores' share. Other work kept the machine's load average at 30 to 90 on 32 cores, and used the same disk, so each row is one noisy run.

| run | checkouts a second, cached and cold | events a second, cached and cold | a cached object's p99 in ms, beside cached and cold events |
| --- | --- | --- | --- |
| First | 16,069 and 11,911 (74%) | 161,850 and 31,967 (20%) | 18 and 15 |
| With a profiler | 10,145 and 9,796 (97%) | 157,017 and 33,017 (21%) | 13 and 16 |
| 0.5 ms added to each read | 11,485 and 8,399 (73%) | 165,617 and 43,283 (26%) | 9 and 17 |
| Last | 11,122 and 9,108 (82%) | 174,667 and 24,800 (14%) | 14 and 131 |

Checkouts meet the target of 70%, and the added delay no longer shows. Events miss it by far. A cold event takes about one read, and this disk gave 47,000 random reads a
second in all to a plain C program, where 70% would need 110,000. A faster disk would not be enough either: a cold event took 147 to 181 CPU-µs against 33 to 46, of
which most is the reading thread's, about half of that in the kernel. We did not find the cause of the last run's 131 ms; the shared disk is a guess. A run with reading ahead
switched off was cut short by its time limit, so the gain of that change alone is known only against the earlier figures above.

`bench day --wallets 5000000 --rate 800 --events 8000` ran for 30 minutes on the same crowded machine, with 1 GiB a node. Every promise held. A node's folder
averaged 1,500, 1,557, 1,536, 1,522, 1,381 and 1,389 MiB in the six retentions. Only two minutes had a p99 under 100 ms, and the worst had seconds. Other work at a
higher priority shared the nodes' cores, so that run neither shows nor refutes the target, and it must be repeated on a quiet machine.

## Memory

The first run of `bench cold` took a node of 768 MiB to 955. Malloc held 424 MB of freed memory in its arenas, and `malloc_trim` gave back 290.
The cache's blocks are allocated by whichever thread reads them, and freed into that thread's arena. An earlier measurement had found only 45 to 60 MiB to
trim, on a store whose cache did not turn over.

| option | verdict |
| --- | --- |
| `MALLOC_ARENA_MAX` | It must be set before the JVM starts, and loops would share malloc's locks with compaction threads that can be starved. Not tried. |
| `-XX:TrimNativeHeapInterval` | It trims nodes that have no need, and misses those that are not started by `skald`. |
| **Trim when the process nears its limit** | Chosen. |

Trimming from 90% of the limit still let nodes reach 796 MiB under a profiler, and from 87.5% they reached 819. With direct reads, each compaction also had a buffer of 2 MiB for each
of its inputs. With 256 KiB, the peak was 724 MiB in `bench cold`, and 712 in a minute of `bench day`. Before that last change, a node of 1 GiB peaked at 991 MiB over 30 minutes.

## The stores' CPU, and the idle node

In a profile of one node at 15,000 checkouts a second on a crowded machine, checkpoints took 6.8% of its CPU, compaction 2.1%, and RocksDB's reads on the loops
2.1%. Of a checkpoint, about 45% is unpacking, folding and sorting batches, 37% is writing tables (17% is the journal's LZ4), and 6% is ingestion. The sweep is
gone, and ended sagas no longer pass through the same merges as objects. Joining journal files of under 512 KiB took 6% of a 768 MiB node, whose checkpoints
are small, so only files under 128 KiB are joined now.

`StorageBench store`, without journals, ran side by side with release 0.1.0, three times:

| | 0.1.0 | now |
| --- | --- | --- |
| CPU ms a round, once rows expire as fast as they come | 90 to 95 | 58 to 62 |
| CPU ms a round, while nothing has expired yet | 55 to 57 | 68 to 75 |
| An absent key in the second case, µs | 0.5 | 1.3 to 1.7 |

So a store is a third cheaper from its second retention on, and a quarter dearer until then, which is all that a short benchmark sees. It pays for a second ingestion, for
compression, and for filters in several stages. Turning off the windows' merges for space, starting filters larger, and asking only the last stage on insertion together
changed the CPU by no more than the noise. The larger start took an absent key from 1.7 µs to 1.3.

An idle node took 5.3% of a core: 3.9 in its loops' 330 wake-ups a second, 0.6 in the watchdog, and 0.2 in the stores, which now sleep until something is due.
The loops' profile is flat. Of its 2,480 MiB, 2,240 are the heap, which is touched at the start [for a reason](start-up-and-memory.md#memory). Neither was changed.
