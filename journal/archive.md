# The continuous archive

## Problem

A restore lost all since the last backup, which at half an hour is 45 million of Tidewell's checkouts, every one of them in doubt. And "we deleted the wrong thing at 14:03" had no answer but the backup before.

## Design

Every shard takes [a timed cut](timed-cut.md) each second. Its leader divides the committed batches into segments that end at cuts, and each node puts the segments of the shards that it leads in one object.
A restore links segments to a backup, picks a second that every shard reaches, and applies the batches through `CommittedState`. No application code runs.

| Question | Chosen | Instead of |
| --- | --- | --- |
| What is a base? | An ordinary backup, which the cluster takes by itself when a chain breaks or a deploy ends. Sharing, pruning, lineage and code are all as before. | A base for each shard, at any index. It would mend one broken chain more cheaply, but needs its own lists, pruning and code, with no cut to fence them. |
| Whose objects? | One for each node and second. | One for each shard, which a restore could find by name alone. It takes three to twelve times the puts, which stores charge for. |
| Where do entries come from? | The leader takes each as it applies it. A new leader, or one whose queue was full, reads its log from a row that says how far the bucket has got. | The log alone, which an erasure empties under the shipper. Or every replica's memory, which outlasts only seconds of an outage. |
| How are segments joined? | Each names the state before and after it, by era, batch, time and cut. Its bounds depend only on the log, so two leaders' copies are equal. | Raft's indexes, which a split shares between two logs, and `assume-lost` uses again. |
| Who knows the latest second? | The directory's leader, from every replica's row. [Each node once spoke for its own.](bugs/restorable-metric-ignores-lost-trio.md) | A node that reads every object's head, 600 a second. |
| How is a restore planned? | An object's name has its first and last cut, and its head lists its segments. | An index object, whose writer would be one more thing to lose. |

A segment's first state has the era of the leader that shipped it, so no chain crosses a loss of commits. If all disks are put back, one state has two successors. The earlier is taken, since the other shards' segments of that time agree with it.

## What failed

- **A wait that stopped commits.** For a backup, sealing nothing for 30 ms after the cut is harmless. Every second, it idles all cores at once, and then leaves a backlog. Now commits wait only until the shard's own floor has
  passed the cut, about a round trip, and only answers and outside calls wait out the 30 ms. Commits can't go even sooner, or a starved shard's stamps would make all others cut early.
- **The seeds passed at once, and proved less than they seemed to.** A simulated log keeps a few kilobytes, so nearly every change of leader broke the chain, and a new base hid that. Scripted tests that allow only one base failed. Three in four archiving seeds now have an ample log.
- **The metric claimed too much after a restart,** when replicas that had not yet reported counted for nothing. Seeds 1343 and 1476 found it.
- **A shard that had lost commits had lost its latest cuts too,** so its row could take an old backup for a base. A new chain now counts from the present time.
- **The advice for a damaged object** named the start of the first segment that could not be read. A later segment of that object can begin earlier, so it now reads on to see what else is lost.

## Checked

Four seeds in eleven keep an archive under their faults, splits, moves and deploys, with puts that fail, repeat and stop for seconds. Every second of every chain is restored, its channels are audited, and each shard's rows are compared with
those that a replica had as it applied that cut. That leaves out running work and clients' keys, so the seeds that also restore go on from a random second, and audit money and stock. `ArchiveTest` scripts the orders that matter, and three bugs are planted.

`archive-restores-any-second` runs three real nodes and SeaweedFS through a split, a death and an outage of 8 s, and then deletes every disk. It restores five seconds, with objects repeated, damaged and missing.
Each had exactly the writes from before it, and balanced. `archive-restores-the-build-that-ran` does so around a deploy.

## Cost

The aim is at most 5% of the highest rate, and a p99 within 100 ms at half that rate during a backup. A first try showed neither. `checks/scale/backup/run . --highest 400` ran on three nodes of one core each,
with the driver, the provider and the store on a fourth, while the machine's load average was 40 to 60 on 32 cores.

| Archive | Checkouts a second, flat out | CPU for each, in µs | p99 at half that, calm | During a backup |
| --- | --- | --- | --- | --- |
| Off | 8,857 | 306 | The run timed out | |
| On | 6,528 | 417 | 845 ms | 917 ms |
| Off | 8,209 | 335 | 1,262 ms | 216 ms |
| On | 8,625 | 310 | 823 ms | 1,196 ms |

Runs with the same setting differ by more than the aim, and the calm periods miss 100 ms too, so this needs quiet cores. The shipping thread took 1.2 to 1.6% of each node's CPU, in six samples of 12 s.

### On quiet cores

At f2702a97, `checks/scale/backup/run . --highest 3000 --driver-cpus 12-31 --warm-up 17 --seconds 24` ran on three nodes of 4 cores, in turn without and with `--continuous --destroy`. The store shared their disk.

| Archive | Checkouts a second, flat out | CPU for each, in µs | p99 at half that, in 5 calm seconds | During a backup | Lost when all were killed flat out |
| --- | --- | --- | --- | --- | --- |
| Off | 55,231 | 197 | 44 ms | 87 ms | |
| On | 55,528 | 196 | 54 ms | 78 ms | 1.3 s |
| Off | 56,909 | 179 | 121 ms | 342 ms | |
| On | 52,298 | 208 | 51 ms | 69 ms | 1.0 s |
| Off | 56,321 | 192 | 46 ms | 96 ms | |
| On | 51,703 | 209 | 195 ms | 63 ms | 0.9 s |

- **The cost misses its aim.** It is 7.1% by the medians, and 5.3% by the means. The CPU for each checkout rose by as much, so the nodes do more work, and the 30 ms wait at each cut is not the main cause.
  The shipping thread's 1.5% explains little of it. We have no profile of the rest, which is the next step.
- **The p99 during a backup met its aim in five runs of six.** The backups had 1.4 to 1.6 GB and took 22 to 30 s, so the load covered only their first 19 s. Two calm periods also passed 100 ms. They began a second after the flat-out load, and we did not trace them.
- **The loss** is from the last second that `restore` offered to the kill. Those runs did not restore it.

## The command's own JVM

Among 462 hosts, a backup to a folder copied 47 MB a second with the command's four cores full. The launcher gave every short command only the quick compiler, which lacks the processor's instructions for AES and SHA.
These are for 601 MB from one node over HTTPS, on three crowded cores that the node shared. Each figure is wall time, then the command's CPU, in seconds.

| Compilers | `backup`, two runs | `restore`, two runs |
| --- | --- | --- |
| The quick one | 41.0, 31.3; 37.5, 31.7 | 37.3, 41.0; 7.6, 6.7 |
| Both | 17.5, 17.5; 14.3, 15.4 | 9.3, 11.3; 26.3, 30.9 |

So a backup takes half the CPU. The restores vary too much to show anything, but one from a bucket also deciphers every byte and replays the archive.
`backup`, `restore`, `restore-node`, `export` and `follow` now get both compilers and the parallel collector. An export of 3,000 objects took 2.2 s so, against 2.4. `follow` and `restore-node` were not timed. We have not profiled what is left of a backup's CPU.

## What an independent tester found

**The metric claimed too much after all disks were put back.** It named seconds of the second history, which no restore reaches from the old base: 7 s too many in `ArchiveTest`, and rising.

| Option | Outcome |
| --- | --- |
| Ask the bucket whether a state already has a successor | Exact, but each new leader would read the heads of every node's objects, and would depend on the bucket. Not built. |
| Ask for a base after a gap in a shard's cuts | It needs a threshold, and any slow election would cost a backup. Not built. |
| Ask for a base when a leader has seen no commit since its replica opened | Chosen. That holds for the first leader after any putting back, and needs no clock. Restarts in turn, splits and moves ask for none. |

The chain still goes on, so a plain stop loses no second. The price is a backup after each restart of a whole shard, which on a single node is every restart, and the metric shows the last base until then.
On five real nodes, that backup also made the put-back cluster's own backups be refused, and its metric stayed at a second that restored rightly.

**A backup of five copies could not be restored onto one node,** which is the runbook's way to fetch one object: it inherited five, and `--replicas` takes only 3 or 5. A single node now inherits nothing.

These held, on five nodes with five copies and a router, under about 550 calls a second:

- Through two splits and two deaths at once, restores onto three nodes with a router, and onto five, had exactly the writes before their second. 650 repeated keys got their first answers, and none counted twice.
- The bucket hung for 93 s. The slowest of 5,326 writes in turn took 76 ms, erasure stayed within 32 s of the present with `eraseWithin` at a minute, and the metric stood still. Memory held the backlog, so no chain broke.
- Eleven odd values of `--at` and four of `--from` were read rightly or refused clearly. The console's tile was right in Chromium, both when level and when behind.

The seeds leave the feed out when a clock steps, so `FeedFromTimeTest` now reads from every entry's date under wrong clocks. It found nothing.

## Left

- A restore reads the head of every object since its base. [Its cost](restore-cost.md) has more.
- One broken chain costs a whole backup, which reads back every file that it shares.
