# The write-ahead log

## The problem

A checkout was then eight commits in a row, so at low load the log's latency was paid eight times. At
full load a node appends up to 180 MB/s from several loops, and CPU is what runs out. The log must
also tell a torn tail from damage, and restart quickly while it keeps gigabytes for lagging peers.

## How to sync

`StorageBench log` on a shared AMD EPYC virtual machine (ext4, a virtual disk with a write-back cache
and no FUA), one run each. Times go from `append` to the loop seeing `synced()` move. CPU is the
whole process's, for a round.

| Way | Lone 500 B: p50, p99, CPU (µs) | 12 × 15 KB, log growing: p50, p99, max, CPU | The same, recycling |
|---|---|---|---|
| **O_DIRECT, fdatasync, zeroed first** | 233, 402, 113 | 420, 964, 3,134, 303 | 448, 820, 4,856, 275 |
| O_DIRECT and O_DSYNC, zeroed first | 267, 491, 128 | 429, 1,007, 6,938, 355 | 423, 864, 6,952, 261 |
| Page cache, fdatasync, zeroed first | 295, 514, 138 | 403, 1,149, 16,633, 359 | 393, 863, 10,765, 238 |
| O_DIRECT, fdatasync, not zeroed | 413, 610, 188 | 475, 888, 28,254, 305 | 415, 1,059, 90,126, 245 |

- Zeroing is what matters: 180 µs a commit, or 1.4 ms a checkout. It doubles the bytes written only
  until the log reaches its allowance; after that segments are recycled. A writer that has outrun the
  pool gets an unzeroed segment rather than wait.
- We expected O_DIRECT to save much CPU under load. It did not: the page cache was slightly cheaper
  there. It stays for the lone entry, the worst case, and because 2 GiB of log would otherwise push
  the stores out of the page cache, where a miss stalls a loop.
- The price is in reading. One shard of twelve reads back at 127 MB/s against 703 MB/s, and a
  restart with 2 GiB takes 779 ms against 493 ms. A shard at full load writes 15 MB/s, so it does.
- O_DSYNC saves a system call and gained nothing. It might on a disk with FUA.

## Torn or damaged

One frame is in flight at a time, and frames start on blocks, so a write never touches a block that
holds acknowledged data. A sound frame after an unsound one then proves damage. Overlapping two syncs
would lose that proof, and one at a time already gives twice the bandwidth needed.

That leaves the last frame, where the two can't be told apart. An empty frame at shutdown and after a
quiet second narrows the doubt to a crash under load.

Checksums are mixed with a random salt, new at each use of a file, and with the offset. A sequence
number would not do, because a log that is cut at damage uses its numbers again. Each process starts
a new segment for the same reason: writing over a torn frame under the same salt could splice two.

A failed sync may have dropped the data while the next one reports success. Crashing is the usual
answer. The writer still has the frame, so it writes it again, and a full disk costs no restart. The
simulated disk forgets data at a failed sync to hold it to that.

## Restart

Each segment opens with every replica's state and the index of the segment before. That one record
carries terms and votes past trimming, and lets a restart read in full only the segments that hold
entries not yet checkpointed. Idle shards are asked to checkpoint before that span passes 512 MiB.

A sparse index would be smaller than eight bytes an entry, but a peer catching up on twelve shards
would then scan the log twelve times. Entries count as at least 512 bytes of the allowance instead.

## What went wrong

- Damage could strike twice. A flipped bit in a checkpointed segment is passed over at start-up. A
  later `clear()` lowered the mark from which segments are verified, so the next start found the old
  flip and cut off everything acknowledged since. The cluster simulation found it. The mark now never falls.
- A fixed allowance can deadlock a small disk: the log takes the room that a checkpoint needs, and
  only a checkpoint frees the log. The allowance is now also a share of the room there is. On a 300 MB
  file system with a 2 GiB allowance, the log and three stores ran, were filled up, and recovered.
- The recovery property failed twice through its own fault. It finds the recovered state in the
  history of writes, and two states can look alike (a commit mark beyond the last entry is hidden).
