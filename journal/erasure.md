# Erasure, and a disk that frees itself

## The problem

With a retention of 10 s, a deleted customer's address was still in every node's log and store 94 s later. Nothing bounded it. Reading
the code, and searching data folders for a marker, gave these places where the bytes stayed:

| place | why |
| --- | --- |
| The log | It was trimmed only beyond `retainedLog`, so a quiet node kept everything. |
| Reused segments | A recycled file holds its old frames beyond the end of its new ones. So do the spare files. |
| Old sorted runs | Universal compaction merges nothing until there are 16 runs. |
| Expired journals and keys | Expiry ran at checkpoints, with the last batch's time. An idle shard has neither. |
| Joined journal files | A quiet shard joined small files again and again, and a file lasts as long as its last row. |
| RocksDB's manifest | It names the first and last key of every file there has been. We had not expected this one. |
| A saga's journal | Its input shares a block with other owners' entries. |

## Options

| option | verdict |
| --- | --- |
| A key for each object, destroyed on deletion | The keys are rows too, and need the same erasure. It also costs a cipher on every turn. Not built. |
| Compact around each deleted key | Universal compaction ignores key ranges, and overwritten state would not be covered. |
| RocksDB's periodic compaction | It runs on threads that get only idle CPU, and does nothing for the log or the manifest. |
| Zero each segment before reuse | It doubles the log's writes all day, for something needed four times a day. |
| **A pass, four times in each `eraseWithin`** | Chosen. |

A pass closes the log's segments, deletes those that the pass before closed, rewrites every family that has more than one run, and opens
the store again for a new manifest. Two phases let a peer that lags by a few entries still catch up from the log. That the segments could go
also proves that the stores hold the deletion. So data is gone two passes after its deletion. The rest of the time is for slow passes, and for
a snapshot from a peer that had not erased yet. No file of a closed segment is reused, so each file holds data of one period only.

## What went wrong on the way

- **`compactRange` runs on RocksDB's own threads,** which we keep in the idle class. That is no basis for a deadline, and closing a store would
  wait behind other stores' merges. `compactFiles` runs on the caller's thread, under the same rate limit.
- **Closing every ready segment made commits wait** for a new one to be filled with zeros. The writer now moves on only once one is ready.
- **Opening a store again would hold up its loop,** so a read-only instance serves reads in between.

## Purging a saga

Dropping the saga's pointer to its journal would hide its input, but leave it on the disk for the whole retention. So a background queue
overwrites the bodies in place, with zeros of the same length, which keeps every other entry's offset. A rewritten block gets a file of its own for
each stored file that it overlaps. With one file for all of them, a single merge could have rewritten a day of journal.

Deleted objects' journals are not blanked. An object may have millions of entries, each in a different block, and an application that deletes
sessions all day would pay for that without asking.

## A full disk

A disk full of expired journals stayed full, for three reasons. We foresaw the first two.

1. The time came from commits, and a full disk commits nothing. Stores now take it from the shard's clock, which is still a majority's. A store
   that used its own clock is the planted bug `expire-by-own-clock`, which seed 15 caught.
2. RocksDB writes to its manifest in order to delete a file. A `reserve` file holds room back, as CockroachDB's ballast does, and is lent for the
   deletion and taken back at once. The log may not write meanwhile, or it would take the room first.
3. With the store's own tests passing, three real nodes on file systems of 200 MiB were still stuck 47 s after their first journals expired. Replicas that
   can't write hold no elections, so they sent no frames, and clock readings ride on frames. They now send empty ones.

With a retention of 60 s, that cluster was full after 19 s, took sagas again at 61 s, and had half of each disk free at 69 s.
