# A wide saga took nodes past their memory

An independent tester (a model) found it on real processes. One saga had 4,990 results of 60 KB, and nodes of 768 MiB reached 933.

**Two causes,** both outside the heap.

- Each checkpoint saved a stream of resident records as one row, here of about 5 MB. A compaction holds one block from each of its dozens of inputs, and each input began with that row.
  We found it by logging the stack of each large `malloc` on RocksDB's threads.
- Once glibc has freed a large block, it keeps twice that much at the top of each arena, where `malloc_trim` does not reach. With 48 shards and values of 1 MB, a node had 219 arenas, and reached 1,381 MiB.

**A wrong guess.** The tester and we both suspected a compaction's 2 MiB of read-ahead for each input. With 256 KiB the peak was 908 MiB against 912, so that stays as it was.

**Fix.** From format 5, a stream is saved as rows of 64 KiB. A node fixes glibc's two thresholds at 256 KiB. The tester's check now peaks at 570 MiB, and the one with 48 shards at 722.

**Cost.** Each native block of 256 KiB or more takes two system calls, and fresh pages. We did not measure that. A compaction still holds one row of up to 1 MiB from each input.

**Test.** `ResidentTest` and `NativeHeapTrimmerTest`; `checks/finds/limits-hold-at-least-memory`.
