# Founding without one host

## The problem

Among hundreds of machines, one is usually bad or late. Its trio can't start, and no other node passed `/health` until every shard had a leader. [On 480 hosts](where-the-time-goes.md#the-table), all waited 140 s for four.

## The other trios

A node with no saved map was taken for an empty disk, which can't know what it should hold, and [waits for the directory's word](health.md). But a disk that was formatted for the founding has its logs, and its map is the founding one.
It is no worse than any old map, so it is now trusted like one, 3 s after the node first reaches a leader. `/health/steady` still waits for every shard, and an empty disk still waits as before.

## Its own trio

Its two partners still wait for it, and so do their three shards. We looked for a safe way to let two founders start alone.

| option | verdict |
| --- | --- |
| Two unused disks may start without the third | A and B start, and commit. A's disk is put back to its first state, C comes late, and B is cut off. A and C then found the shard again, with only one bad disk. |
| Only one fixed pair may | It helps only when the third host is the bad one. |
| The directory names the two founders' runs, once for each shard | Safe, if every founder also marks its disk before it first answers. It needs a new rule in the restart guard and its model, and can't help the directory's own trio. Not built. |
| The operator runs `assume-lost` | It exists, and `HealthTest` shows that it works at a founding. |

So a bad machine costs its trio's keys, which is 0.5% among 600, until it is started or given up. If it is one of the directory's three, nothing can be rebuilt or confirmed until then.

The first row is a proof for any cluster of three, and for the directory's trio: A and C hold the same bytes as if B had been the bad host all along. For other trios the wait is a bug, and `HealthTest.norShouldItHoldUpThat` shows it.
The simplest design that we have found has each founder register with the directory before it first answers a probe. A peer that asks the directory after its own start, and is told that the third has never registered, can then count it as empty.
That puts the directory in the way of every founding, to spare an operator one command on a cluster that has no data yet, so it was not built either.
