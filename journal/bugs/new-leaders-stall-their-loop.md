# New leaders kept their loop from its heartbeats, election after election

The check `limits-hold-at-least-memory` showed it, on four crowded cores. Once a node returned, the 24 shards of one loop changed leaders every 3 s for over four minutes, and a read got no answer in 60 s.

**Cause.** Samples of the loops' stacks found them in RocksDB's seeks. A new leader scans a dozen tables, and each seek read a block from every checkpoint's file. With rows of 1 MB, each such block was as large.
When all of a loop's shards were elected together, those reads outlasted their terms, and the next node then did the same.

**Fix.**

- A large row begins a block of its own, and a checkpoint's index has each block's first key. So a scan reads no such row from outside its range. Eleven empty scans of 20 files had read 157 MB, and now read under 3.
- Merged files have a partitioned index, which can't hold first keys, and a queue's own rows may be large. So a loop also starts no more leaders once that has taken 50 ms since its last tick.

| build | terms lost after the node's return, in each run |
| --- | --- |
| Before | 1,975; 170; over 260 |
| With the first change | 119 |
| With both | 0 |

The runs had other work beside them, and not the same work. In the last, 174 terms were lost earlier on, nearly all while a simulation had the same cores.

**Wrong guess.** We first suspected that full links dropped the heartbeats. The count of dropped frames hardly moved.

**Cost.** A checkpoint's index is larger by one key for each block. Its effect on speed was not measured.

**Still open.** The check can fail with "steady False". It allows 120 s for 48 snapshots, of 6 to 7 GB in all. They took about 2 s each, and up to 20 s while the other nodes worked off their backlog. Its limit is unchanged.

**Test.** `RocksStoreTest.aScanReadsNoLargeRowOfEachCheckpointFromOutsideItsRange` and `LeaderStartsTest`. No start takes time in the simulation, so we also ran 150 seeds with one start allowed in each tick.
