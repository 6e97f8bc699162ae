# What a restore from the archive costs

## Problem

An independent tester showed four ways in which a restore's cost followed the archive, and not the data that it needed:
[the listing](bugs/restore-lists-whole-later-archive.md), [the connections](bugs/archive-restore-exhausts-ports.md), [each node's plan](bugs/archive-restore-overflows-kubernetes-secret.md) and [the downloads](bugs/restore-crawls-after-bucket-outage.md).
The planner also held every link, and half an hour of 600 hosts has 3.2 million.

## Design

Planning streams the listing, reads 8 KiB of each object, and stops once every shard has reached the second. It forgets steps as soon as all shards have passed them, and keeps only which **sources** shipped each shard's.
A source is the first 16 bits of an object's salt, and a process keeps to one. A node's plan is its shards' last marks and a set of sources. The node lists again, downloads each object of those sources once into a temporary file, and finds the steps there.

| For a node's plan | Why not |
| --- | --- |
| The steps, packed | About 12 bytes an object, so a day between backups still overflows a Secret. |
| A plan in the bucket | A restore may have credentials that only read. |
| Only the second, with each node planning again | Each of 600 nodes would read a million heads. |

The salts of 0.6.0 are wholly random. There the set acts as a Bloom filter of 8 KiB, and a node of a large cluster downloads more than it needs.

Replaying all of a node's shards side by side would need no file. But every store would be open with 32 MiB unsaved, and segments that came late would have to wait somewhere all the same.

## Measured

The planner ran over a made-up store in memory, with a day's names of 600 hosts and 1,800 shards, in a heap of 128 MiB. Each is one run, on a busy machine.

| Second after the backup | Names listed | Heads read | Time | One node's plan |
| --- | --- | --- | --- | --- |
| 180 | 108,001 | 108,000 | 3.5 s | 208 KB |
| 1,800 | 1,080,001 | 1,080,000 | 30.5 s | 208 KB |

## Left

- **The aim of a plan within a minute is missed on a real store.** It still takes a request for each object since the backup, 32 at a time. At 20 ms each, a million take about 11 minutes. Ending that needs an index of the heads.
- If one shard's chain is broken, the others' later steps stay in memory, and a refusal lists to the archive's end.
- The plan has about 115 bytes for each shard of the cluster, so a Secret holds some 9,000.
