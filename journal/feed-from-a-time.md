# The feed from a past time

## Problem

A reader could begin only at the present. "What happened to wallets since 14:03?" had no answer unless somebody had kept a cursor, though the journal held it all.

## Finding the place

| Option | Outcome |
| --- | --- |
| A row for each second that names its batch | A write each second on every shard, and nothing for data that is already stored. |
| Bisect the blocks by their entries' dates | Dates need not rise. With a slow clock and a replica down, later entries are dated earlier, and the search would skip some that were asked for. |
| Bisect by each block's expiry | Chosen. The expiry counts from a time that is never behind the true one, and no date is over a second ahead. So one block can prove that all before it are too early, whatever the others say. |

The search reads at most as many blocks as the logarithm of the number of batches, for each retention in use. It lands about a second early, so the cursor carries the time, and passes over entries until it has shown one.
From then on it shows all, since an object's entries must have no gap. The same cursor serves a time in the future.

A time that is older than the shortest retention since then gets 410, with the earliest that would do. A young cluster refuses 1970 too: an expired block leaves no trace, so it can't tell that it has lost nothing.

## What failed

The first version placed the cursor and then handed its batch to the rest of the range. That is right after a split, but not for a reader who starts with one cursor for all hashes.
Seed 13 found it, since `FeedLoad` now ends by reading again from the date of a random entry.
