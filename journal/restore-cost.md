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

## An index of the heads

That still took a request for each object since the backup, and listed them a page after another. A million take about 11 minutes at 20 ms each, 32 at a time.

From format 7, each node copies the heads that it shipped in a period of 20 s into one object under `heads/`, which adds 5% to its puts. The planner reads six periods at once. It lists each period's objects, takes their heads from the index, and reads any that the index lacks. So the index is only a cache: it can't hide a lost object, and its own loss costs only time.
A period with up to 128 objects is read directly, so a small cluster still leaves out an object whose head is damaged. A large one finds that when it downloads, and says which `--at` avoids it.

The planner no longer reads heads beyond a gap. If a chain falls behind, it looks ahead by name alone for an object that begins early enough, so a broken archive takes no more memory than a whole one.

| rejected | why |
| --- | --- |
| Merge a period's links into one for each shard | Two leaders' merged links overlap, and no longer join by their marks. |
| Plan from the last few seconds alone, and let each node check its chains | A lost object would fail some nodes halfway, where now the plan stops before it. |
| One index, written by the directory's leader | A restore would depend on that node's having kept up. |

These runs used a made-up store of 600 hosts and 1,800 shards, which waits 20 ms for a get and 100 ms for a page of 1,000 names. It has no HTTP, XML or cipher, whose CPU a real store adds. The heap was 192 MiB. Each is one run, all at once on a machine with a load of about 70 on 32 cores.

| Plan | Pages | Gets | Time |
| --- | --- | --- | --- |
| 180 s after the backup, in a day's archive, with no index | 127 | 108,000 | 24.6 s |
| The same with the index | 127 | 6,000 | 9.1 s |
| 1,800 s after it | 1,261 | 54,600 | 44.6 s |
| The latest second, 1,819 s after it, whose last period has no index yet | 1,280 | 66,000 | 53.7 s |
| The same, with an object lost after 59 s | 1,170 | 5,400 | 116.6 s |

## Left

- The time still grows with the interval between backups, so the minute holds for half an hour of 600 hosts. It has not been measured on a real store of that size.
- A plan that meets a real gap lists on to the archive's end, a page at a time. A node's download [lists the index](bugs/every-node-lists-whole-archive.md), and the archive only where that is missing.
- The plan has about 115 bytes for each shard of the cluster, so a Secret holds some 9,000.
