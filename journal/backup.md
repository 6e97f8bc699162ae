# Backup without stopping

## Problem

A backup meant stopping every node. Copies taken at different moments lose or repeat the messages between shards, and so
money. And after a restore, 5 of 5 purchases that clients repeated were charged twice, because a saga's keys were random.

## The cut

| Option | Outcome |
| --- | --- |
| Pause all shards for a moment | A global lock, as slow as the slowest shard. |
| Chandy and Lamport's markers | A marker on every channel, which is shards squared, and channels exist only while they are used. |
| Copy each store at any time, and roll its log forward to a consistent line | Needs logs kept and shipped, and a search for the line. |
| Lai and Yang: stamp each frame with the sender's last cut | Chosen. One byte a frame at first, one row a backup, and no channel state to record, since outboxes are rows. |

Receipts need the stamp as much as parcels do. Otherwise a sender drops a parcel that the receiver handled after its cut.
A frame with a later stamp is held until the open batch is sealed. Dropping it would cost a resend, 400 ms later.

One thing travels without a stamp: news of a split. A sender that has not yet cut could open a channel to a shard that,
in the backup, does not exist. So the command asks every shard for its range again after all have cut, and starts over if
one has changed.

Only the leader saves the cut, by a checkpoint and hard links. The files are read from that node whether or not it still
leads. A table is named by a hash of its size and its last 16 KiB, which hold RocksDB's random identity for the file. File
numbers would not do, since they start again when a store is rebuilt, and hashing whole files would read everything each time.

A restore edits each store offline, through the same port that nodes use, so the simulation runs the same code. Every
shard is marked as having moved once. One path then serves split and unsplit shards, on any number of nodes.

## Keys

A repeat after a restore must get the old keys, and an id reused after its retention must not. The restored cluster has no
record of the lost purchase, so the difference has to come from time.

| Option | Outcome |
| --- | --- |
| Hash the id and body | A reused id is never charged. |
| Add the number of the retention period | A boundary between the purchase and its repeat charges twice. |
| Keep a counter for each id | Grows for ever. |
| A stored secret, replaced at every backup | Only the latest backup would be safe to restore. |
| A stored secret that lasts one retention, replaced by a backup once it is half spent | Chosen. A boundary remains, but it falls on a backup, which then holds the new secret. |

The hash is SHA-256, because clients choose ids, and two ids with one key would be a free purchase.

## Holding calls

Every call that a saga of the backup has yet to make may have been made since. Such calls are dated to the backup, so the
rules for calls in doubt apply with no new case: they are never dropped, and wait for an operator once the key may be
forgotten. Deadlines are put off too. Otherwise every running saga would time out at the first start, be undone without its
call, and leave the old cluster's charge standing.

## Checked

One seed in seven takes backups under its faults and restores the last. 3,500 seeds passed. Five planted bugs are caught:

| Bug | First failing seed | Invariant |
| --- | --- | --- |
| cut-ignores-parcel-stamp | 42 | `SCHEDULES_ONCE_NEVER_EARLY` |
| cut-ignores-receipt-stamp | 98 | `EVERYTHING_ENDS` |
| cut-admits-too-soon | 98 | `EVERYTHING_ENDS` |
| restore-new-keys | 7 | `STEPS_APPLY_ONCE` |
| restore-calls-not-held | 7 | `STEPS_APPLY_ONCE` |

The hold has since been replaced by [a timed cut](timed-cut.md). No seed catches the first three since [shards are held still](bugs/backup-reorders-client-writes.md) after their cuts. A held shard sends nothing from after its cut,
and an attempt whose hold ran out is discarded. So `ChannelTest` checks the stamps, and `BackupMomentTest` the hold. The seeds still notice an inconsistent cut:
with neither stamps nor hold (`cut-at-any-moment`), 4 of the first 26 restores failed.

The second look at the shards' ranges rests on the argument above. No bug is planted for it.

Three real nodes ran checkouts against a provider that failed one call in ten. A shard was split, two backups were taken,
and all nodes were killed 3 s later. The restored cluster made no call until it was released. Clients then repeated all
9,724 purchases, 8,754 completed, and the provider's net amount was exactly theirs.

## Cost

The outside driver ran the standard checkout mix on three nodes of four cores each, with backups one after another, 2 s
apart, to the same disk. The machine was shared and had a load average of 50 to 100 on 32 cores, so these runs show no large
cost, and can't show a small one.

| Checkouts/s | Backups | p99 (ms) | p99.9 (ms) | CPU-ms a checkout |
| --- | --- | --- | --- | --- |
| 5,000 | none | 81 | 111 | 0.96 |
| 5,000 | five in 25 s | 65 | 233 | 0.98 |
| 5,000 | none | 68 | 87 | 0.91 |
| 10,000 | none | 451 | 660 | 0.50 |
| 10,000 | six in 40 s | 177 | 256 | 0.56 |

A second run with backups at 5,000 was cut off during its audit, and gave no figures. At 5,000 the first backup copied 77 MB
and each later one 19 to 21 MB, of a total that grew to 155 MB.
