# Finding things without an index

## Problem

A team that built a ticket shop on 0.1.0 could reach only keys that it already knew. It needed to list objects, to find ended sagas by status
and time, and to fill a search index. None of that was allowed to cost a checkout 3%.

## Searches

| option | for | against |
| --- | --- | --- |
| Index rows, by key and by time | A search costs only its results. | Each checkout would write at least two more rows that reach the store. Not built or measured. |
| Scan each shard, a bounded page at a time | A checkout writes nothing more. | A search costs as much as the whole table. |

We scan. A page looks at 1,024 rows, and a search is admitted and refused with clients' calls. On three nodes of one loop each, on a machine
with a load average near 80, `skald export` printed 200,000 wallets in 7.9 s, and a prefix that matched nothing took 3.8 s. Both include
starting the JVM. At that pace 40 million objects would take a quarter to half an hour, so a scan is for support and exports.

An ended saga did not keep its times, and now does. Ended sagas lie in a column family for each window of expiry, which scans had passed
over, so a scan now merges those. Our test found that: it listed 0 of 60 sagas.

## The feed

The journal was already in order of commit, but an entry held only a checksum of its owner.

| option | against |
| --- | --- |
| Follow one object's journal at a time | The reader can't tell which objects have changed. |
| Scan for objects whose journal has moved on | Each poll reads every object, and misses deletions. |
| Name the owner only for types that opt in | One more setting, and forgetting it loses changes for good. |
| Name the owner in every object's entry | A few more bytes. We chose this, and left sagas' entries as they were. |

One cursor for the whole cluster would have been easier to use, but at 12 bytes a shard it would not fit in a request line beyond some
hundreds of shards. So there is one for each shard, and an answer may replace a cursor with two. A split needs nothing else, because both
halves keep the parent's journal and batch numbers. Each half only has to leave out the other's keys.

We dropped a "from the oldest entry" start. A reader there is at the edge of expiry, and would be told at once that it may have missed
something. Exporting and then following does the same job.

`FindingTest` follows 40 objects through splits and power cuts, and checks that each one's entry numbers are exactly 1 to its count. All six of
its seeds fail if a half does not leave out the other's keys, or if the upper half's cursor skips ahead.

## Cost

A simulated three-node cluster ran 8,000 checkouts a second, each with two lines and no card. We compared the build with itself, less
the owner's name, the saga's times and the [counts for alerts](alerts.md).

| for each checkout | without | with |
| --- | --- | --- |
| Bytes in the log | 732 | 750 |
| Bytes allocated, simulator included, in two runs | 65,925; 66,836 | 67,282; 67,671 |
| CPU µs, simulator included, best round of each run | 254; 265 | 247; 257 |

The log grows by 2.5%. The difference in CPU is lost in the noise. So was that between real clusters at 8,000 checkouts a second on the same
busy machine, before the counts were made cheaper: 573 and 537 µs before the change, and 533 and 630 µs after. A quiet machine is needed to show less than 3%.
