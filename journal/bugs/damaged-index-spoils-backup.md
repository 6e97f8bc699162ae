# A damaged table passed its check, and spoiled a backup

An independent tester (a model) flipped one byte in the index of a table on a shard's leader. A backup to a bucket succeeded, `--keep 1` deleted the
sound one, and `restore` refused what was left.

**Cause.** `RocksSettings.verify` used the stores' block cache. RocksDB checks an index or a filter only as it loads it, and took the sound copy from the
cache. Exports and the scrubber used that check, and the import of a snapshot had one of its own with the same cache.

**Fix.** Each check gets a new cache of 1 MiB, and the import uses that check too. Having no cache is not enough, since filter partitions then go unread:

| table | flips | missed with the warm cache | with none | with a new one |
| --- | --- | --- | --- | --- |
| As a checkpoint writes it | 2,143 | 13 | 0 | 0 |
| Partitioned, as a compaction writes it | 2,137 | 56 | 49 | 0 |

**A second hole.** Those flips were a sample. Flipping every byte of the last 12,000 showed that the new cache still missed seven, all in the eight-byte value
of the property `global_seqno`. RocksDB leaves that out of the checksum, since it may overwrite it in place. With one of them flipped the store no longer
opened, so the backup was spoiled just the same. `GlobalSequence` now requires zeros there, which is all that Skald has ever written.

**Test.** `TableCheckTest`, and the check `damaged-index-spoils-backup`.

**Not changed.** `Tombstones` calls `key()` on an iterator that has paused, which RocksDB does not promise to answer. RocksJava 11.8.1 has no other way to learn
where it paused. We later built the one way round it that we know, as a prototype: probe with upper bounds, and double or halve the stride.
Over a million tombstones with keys of 13 bytes, in four runs, that took 454 to 483 ms against 141 to 170 ms. With a limit of 8,192 for 256 it took 334 to 347 ms, but a page of sparse rows could then take 32 times as long.
Each probe is a new iterator, so scans would need snapshots too. A stale queue would be busy three times as long for no change in any answer, so `DeletedRowsTest` goes on pinning the behaviour.
