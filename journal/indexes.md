# Indexes

## Problem

A trial marketplace kept "a customer's open orders" by hand, in a collection. Every transition and every undo had to remember it, and existing orders
would have needed a backfill. [Scans](finding-things.md) cost as much as the whole table. We wanted look-ups that ask few shards, never pass a
partial answer off as whole, and cost nothing when unused. Only the chosen design was built; the others were rejected on paper.

## What an index is

| option | against |
| --- | --- |
| Lambdas, with a version number | Nothing can tell that a lambda has changed. One forgotten number would leave objects out for ever. |
| Lambdas, filled again at every deploy | Every deploy would take every index away for minutes. |
| Lambdas, with a hash of their class | It misses helper methods, so it is a guess. |
| Names of fields, and six comparisons | It can't compare two fields, and the compiler does not check the names. We chose this. |

A definition is data, so its hash is its id, and a changed index is simply another one. Names are checked at start-up.
Reading a state still runs the application's code, so [every build checks the entries](bugs/mended-migration-leaves-index-wrong.md) after all.

## Where entries live

Local indexes would need no messages, but a look-up would ask every shard. An ordinary object for each value would reuse collections, but would journal
every entry, keep the value in its key, and stop working once its build was gone. So an entry is a row of its own, written by a message that needs none of the application's code.
A value's entries lie at eight evenly spaced hashes. We did not measure other numbers: more would cool a busy value further, and make every look-up dearer.

The owner's shard keeps a row of the terms that it has posted. Comparing the old state with the new would save that row, but then nothing could take back the
entries of a removed index, or those of a saga whose input has gone.

Each owner confirms its row before a look-up gives it. That is one more round trip, which also fetches the state. So a late removal can't show a deleted object.

## Knowing that it is whole

A node could ask every shard once and remember, but would not hear when an older build led a shard for a moment. Instead a shard tells every other which indexes it has
whole, on the channel that carries its entries. Its word can't overtake them, both halves of a split inherit it, and a backup holds it. That costs one message for each pair of shards
whenever the set of indexes changes.
`IndexFaultsTest` with `-Dshards=512` adds, changes and removes an index on 32 simulated nodes, and its look-ups and counts are right. Adding it took 0.4 s of virtual time, restarts included, as on 64 shards, but virtual time leaves out CPU.
The simulation's heap, which holds every node's memory and disk, went from 45 MB to 788 MB, and to 1,540 MB after the change. That is about 3 KB for each pair of shards and change. We did not find out how much of it a real node would keep in memory.

Giving a node up can lose commits at either end of a channel. So a new history fills everything again, and entries stamped with an older one are swept. Our first test of that sweep
passed without it, because all its shards lost the same writes. A planted bug showed that, and the test now loses one shard's.

## What went wrong

- After the fill of 10 million objects, first pages came back empty, with a cursor that had not moved. A scan sorts at most 32,768 recent keys, and finds nothing until it has sorted all.
  That kept the rule for pages, but would have surprised everyone. A look-up now reads up to eight times.
- An independent tester found that a parent of 10,000 children, which took 11 s, was far from done after 46 s once it was indexed. Its 600 KB input was decoded at each child's report.
  Terms are now worked out only when the status or the awaited signals change. The same check then took 5.8 s without the index, and 6.4 s with it.
- Asking for 32 states at a time made a page of 100 take five round trips, and a median of 10.9 ms in its best round. With 128 at a time it took 6.4 ms.

## Measurements

Three real nodes with 24 shards and 4 GiB each shared two cores with their client, on a machine whose load average was 20 to 80. They held 10 million objects, and two indexes:
one with ten objects for each value, and one with two values. Filling both took 356 s. Calls made one at a time meanwhile took 43 ms at the median, 185 ms at p99 and 505 ms at most.

| look-up, with states, in three rounds after a restart | p50, ms | p99, ms |
| --- | --- | --- |
| All ten objects of a random value, 4,000 a round | 6.2; 4.3; 4.8 | 50.9; 9.7; 9.8 |
| A page of 100 among millions, 500 a round | 12.6; 12.4; 6.4 | 58.9; 25.4; 12.7 |

For Tidewell's index of checkouts by customer, a simulated cluster of three nodes and nine shards ran the standard mix at 8,000 a second, alternately without it and with it.

| for each checkout | without | with |
| --- | --- | --- |
| Bytes of replication for each follower | 967 | 1,102 |
| CPU µs, simulator included, best of six rounds in each of three runs | 308; 264; 318 | 311; 289; 348 |

That leaves out RocksDB's work on three more rows, and their removal when the saga expires.

Three real nodes of two cores each then ran the standard mix at 8,000 a second, for 25 s after 20 s of warming up, alternately. The machine's other cores were busy.

| | without | with |
| --- | --- | --- |
| CPU µs for each checkout | 461; 480; 485 | 473; 499; 492 |
| p99, ms | 63; 109; 102 | 116; 70; 78 |

The pairs differ by 7 to 19 µs, which is less than the spread between runs. No saga expired in that time. An earlier attempt, on cores that other work crowded, gave waits of seconds and no usable figure.
