# Taking over from a transition log

**The problem.** A leader that [logs transitions](transition-log.md) keeps its running work only in memory and in the log, so its successor must rebuild that.
A takeover is promised within 2 s, and 0.8 s of that goes on noticing the silence. The worst case is a host that dies with 300,000 steps in flight, whose
successor has never run this code. The work must not grow with what is stored. Nobody had measured any of this, and it could have sunk the design.

## The prototype

[`takeover-spike`](takeover-spike/README.md) writes the log of a shard that takes a ninth of 67,000 checkouts a second, and checkpoints it into a real RocksDB. A new JVM then takes
over two such shards at once, on four cores of which three are kept busy. It must reach exactly the leader's state. Its records are JSON and text, 1,600 bytes a checkout.

It has no network, election or application code, so it times only the rebuilding. The other load is three spinning processes, which don't compete for the compiler or the caches as a node's own work would.

| way | a follower | at a takeover |
| --- | --- | --- |
| `apply` | applies each record as it commits | applies the last 50 ms |
| `replay` | only keeps the batches | applies all since the checkpoint, and reads a saga from the store when a record names one that is there |
| `index` | only keeps the batches | notes where each saga's records are, and loads the saga when it is needed |

Milliseconds until it can serve, in a cold JVM, as the range of three runs on an otherwise idle 32-core AMD EPYC virtual machine:

| scene | log, MiB | objects | `apply` | `replay` | `index` | `replay`'s reads of the store |
| --- | --- | --- | --- | --- | --- | --- |
| Steady | 32 | 200,000 | 6–9 | 260–410 | 194–346 | 1,011 |
| Steady | 32 | 20 million | 6–9 | 316–399 | 220–277 | 1,011 |
| Steady | 128 | 200,000 | 4–8 | 828–1,035 | 595–683 | 1,005 |
| 300,000 charges have just piled up | 32 | 200,000 | 7–8 | 235–511 | 222–301 | 255 |
| The same | 128 | 200,000 | 5–9 | 808–1,173 | 667–918 | 240 |
| All of them are stored, and were retried since | 32 | 200,000 | 8–11 | **2,990–4,809** | 255–477 | 300,193 |
| The same | 32 | 20 million | 5–7 | **2,356–4,308** | 220–498 | 300,193 |
| The same, with no page cache | 32 | 200,000 | 5–9 | **19,229–27,115** | 226–412 | 300,193 |
| **With spilling:** they have just piled up | 32 | 200,000 | 6–9 | 313–359 | 207–331 | 260 |
| The same, with no page cache | 32 | 200,000 | 8–12 | 291–393 | 205–243 | 260 |
| **With spilling:** all were retried since | 32 | 200,000 | 5–8 | 189–231 | 165–202 | 998 |
| The same | 32 | 20 million | 7–12 | 158–183 | 117–172 | 998 |
| The same, with no page cache | 32 | 200,000 | 5–9 | 170–233 | 124–184 | 998 |
| The same | 64 | 200,000 | 8–9 | 395–482 | 298–385 | 998 |

Once compiled, `replay` took 197 to 239 ms in the first row.

What a copy costs a follower in the meantime, in CPU-µs a checkout over six runs. Listing a checkpoint's changes adds 1.0 to 1.2 to each, and sorting and writing them is not counted:

| `apply` | `replay` at the checkpoint | `index` at the checkpoint |
| --- | --- | --- |
| 2.9–3.8, on the loop | 1.9–2.5, off the loop | 1.7–2.0, off the loop |

## What we got wrong

- **We feared cold code, and it hardly matters.** A replay is one small loop, which is compiled in its first tenth of a second. The length of the log matters, at about 8 ms a MiB. The size of the store does not.
- **Our first design failed.** Running work was to be a write-back cache: each checkpoint saves whatever has changed as rows, and small records go on changing it. That needs no
  spilling of its own, and splits and backups would see only rows. But then a record of 15 bytes can need a read of the store, and a provider's outage makes 300,000 such records.
  That took up to 4.8 s from the page cache and 27 s from the disk.
- **`index` only hides that.** It serves after 0.3 s, but had loaded those sagas only after 2.5 to 3.3 s, or 16 to 22 s from the disk. Each follower's checkpoint would make the same reads, and
  `apply` makes them on its loop. Three replicas would then read what only the leader needs.

## The choice

**Followers only append, and replay later. A replay reads no rows.** Work is either resident or a row, and the record that moves it either way holds all of it.
With that rule the plain `replay` took at most 0.4 s in every scene with 32 MiB, so `index` is not worth its second way of reading a record.

`apply` would save that 0.3 s. It costs 1 µs more a copy, and puts all of it on the loops, which are what saturates. It also keeps every follower's running work in the heap, and
rules out letting followers take the leader's checkpoint files. We would return to it only if the election's share of the 2 s grew.

So a replica may hold at most 32 MiB of log past its last checkpoint in normal running, as two checkpoints of 16. That leaves 0.8 s for the silence, 0.4 s for the replay, and 0.8 s
for the election and for what the prototype lacks. Twice as much log, from a store that has fallen behind, takes about twice as long to replay.
