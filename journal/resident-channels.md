# Resident channels

## The problem

A checkout with two lines sends twelve messages: four steps, four replies and four releases of steps' keys. Each changed a row, and so did each receipt and each mark. Those rows were
keyed, indexed and deleted within some tens of milliseconds. In a profile of real nodes, channels took 28 of 615 CPU-µs a checkout. Small parcels also shared rows, which needed counts of their holders.

## What we chose

**A batch has one record for each channel that it changed.** It holds the channel's numbers, its new parcels, and how many of the last parcels stay resident. That one record serves for sending, confirming,
spilling and the image. A parcel that a shard sends to itself is mostly confirmed in the same batch, and so is in no record. Incoming marks have one record too.

**The resident parcels are always the last ones.** A channel spills all of them when its receiver has been silent for a second, and every channel does when memory is short. New parcels begin as resident all the same.
Had they followed the spilled ones into rows, a channel under steady load would never have come back. The price is that a parcel which spills may be logged twice.

**A split spills nothing.** Both halves start with all the records. The upper half's first leader sees another shard named as the source, notes which parcels its own must follow, and empties the channel.
When a *receiver* splits, the channel does spill, so that its two successors share only rows.

**Receipts and releases ride.** A receipt goes in the head of the next parcel for its sender, under that parcel's stamp of a cut. Parcels leave after a batch's other outputs, so a reply bears the receipt for
its own step. A release hurries no commit, and its parcel leaves with the next. After one whole tick, either goes alone.

## What each change gave

Outboxes and inboxes in one thread exchanged those twelve messages, with no handlers, sockets or disks. Each batch was sealed, and applied once. A time is the median of three runs, taken in turn on a machine whose load reached
twice its cores, and the worst run follows it. Only the first three rows gain in every column, so the last three changes have shown no gain in time. The bytes repeat.

| for each checkout, with 14 begun in a batch, on 3 shards | CPU-µs | allocated, B | logged, B | µs with 1 in a batch | µs on 24 shards |
| --- | --- | --- | --- | --- | --- |
| Rows, in compressed batches | 4.3, 4.4 | 5,810 | 116 | 7.7, 8.0 | 11.4, 11.7 |
| Rows, in plain batches | 3.7, 3.7 | 5,900 | 264 | 6.3, 6.3 | 9.6, 9.9 |
| Resident, with receipts and releases that ride | 2.9, 3.1 | 4,800 | 247 | 5.3, 5.9 | 7.1, 7.9 |
| One buffer for each channel, used again | 2.7, 2.8 | 3,630 | 247 | 5.2, 5.5 | 9.2, 10.3 |
| The clock and the node's beliefs left to ticks | 2.5, 2.7 | 3,630 | 247 | 5.2, 5.5 | 6.6, 7.4 |
| No handler's name in a bare reply, and two virtual calls fewer | 2.7, 2.8 | 3,580 | 235 | 4.8, 5.2 | 6.3, 8.2 |

**Real nodes pay several times that.** With one crowded core each, overloaded at 6,000 checkouts a second, channels took 17 of 459 µs, against an aim of 5. That is 3.6% where it had been 4.5%, though the two runs were not alike.
No method had over 1.2 µs of its own. The largest parts were posting (3.4), taking parcels in (3.2, of which half was prefetching) and decoding (2.3). We take the difference from the one thread for cold caches and smaller batches, but did not measure that.

Riding hardly changed the number of frames there, from 3.05 to 2.85 at one checkout a batch, because receipts already waited for a tick. It added 42 bytes to them. What it saves in wake-ups at light load is not measured.

## Old messages are padded

Formats 1 to 3 are read only in `core.legacy`, so the migration rewrites the messages that are still on their way. But a receiver that has handled part of a parcel knows that part as a count of bytes, and it migrates
by itself, without the parcel. A shorter parcel would have had it go on from the middle of a message. So each rewritten message is padded to end where it did. **No message's encoding may grow while those formats can be migrated.**

A restore compares its build with the backup before any leader has migrated it, and must leave that store as it is, since the replicas have to start out equal. It now runs the migration in memory. That takes heap for all the unfinished work that is rewritten.

## Not built

| option | why not |
| --- | --- |
| Keep a parcel of releases open across batches. | After a loss of commits, its number could stand for less than its receiver had handled. |
| A table of names in each parcel. | We estimated 35 bytes in 150, or 0.4 µs. A parcel could then not be read from the middle. |
| Replies that name their saga by nonce alone. | A saga that has spilled is found by its address. |

## What the planted bugs showed

Three of sixteen got through at first. Ignoring a cut's stamp, on a parcel or on a receipt, passed 1,500 seeds, though seeds 42 and 98 had once [caught them](backup.md). And the test of a new shard's order passed with its parent's resident parcels left out.
`ChannelTest` now has a case for each.
