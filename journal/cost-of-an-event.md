# What an event costs, and why each replica still builds its checkpoints

## The problem

An event with a client's key was to cost 11 CPU-µs, so that Tidewell's whole peak would fit on twelve cores. It cost 22 flat out over 100,000 customers.
At a steady 200,000 a second over 2 million customers it cost 32, and with [its key in a block](key-blocks.md#measured) it costs 30.7. **The target is missed by far.**

## Where the time goes

This is one profile of 8 s from those runs, scaled to 30.7 µs. The least is an estimate for hot code at this rate, from the bytes that each part must move, about ten overlapped cache misses, and a commit for every hundred events.

| part | µs | least |
| --- | --- | --- |
| The stores' checkpoints, on three replicas | 5.0 | 1.2 |
| Sockets, TLS and waiting for them | 4.9 | 0.6 |
| The log's writer | 2.7 | 0.5 |
| Parsing the body, and its two digests | 2.4 | 0.2 |
| The handler, its state and its guard | 2.0 | 0.2 |
| Sealing, compressing, replicating and applying batches | 2.8 | 0.5 |
| Reading objects, and looking keys up and appending them | 2.8 | 0.3 |
| HTTP, the batch's JSON and the gateway | 2.4 | 0.3 |
| The journal's entry and the turn's effects | 0.9 | 0.1 |
| Queues, the scheduler, ticks and the rest | 4.8 | 0.3 |
| **In all** | **30.7** | **4.2** |

**What stands in the way is that no part stands out.** The kernel has 28%. Outside it, only RocksDB's writer has over 4%, and the next twenty methods together have a fifth.
Small pieces of code take several times what they do in a loop of their own: two SHA-256 blocks take 0.58 µs, and Jackson takes 0.8 for a body of twelve bytes.
We take that to be cold caches and branch predictors, since a round runs a few dozen events and then sleeps or enters the kernel. This machine has no counters that could show it.

The CPU is also elastic. When followers' stores were switched off, they saved 3.2 µs and the loops and the log took 1.4 more, probably because rounds came more often.
So an open loop's figure overstates what an event needs under pressure.

## Building each checkpoint once

The leader could build its files and send them. We measured the bound, with followers that put no rows in their stores at all:

| CPU-µs an event | in all | stores |
| --- | --- | --- |
| Three replicas build | 30.9; 30.7; 30.7 | 5.0; 4.9; 4.9 |
| Only the leader builds | 28.7; 29.0 | 1.6; 1.7 |

That is 6% of the event, or 10% by the stores' own time. A real design would give much of it back. These are estimates from the same profile:

| a follower would still | µs an event, for both |
| --- | --- |
| Write and sync the files, read them back, and take them in | about 0.8 |
| Add their keys to its filters, and merge its index | about 0.5 |
| Receive them. They are as large as the log's entries, so they would double the traffic between nodes. | about 0.7 |
| Rebuild one in eight, to catch a leader's damage | 0.4 |

So under 1 µs of 30.7 is left, and compaction stays on all three. **We did not build it.** The risks were not small either:

- A checkpoint's files depend on the store that made them. Windows' bounds follow its clock and retention, tombstones follow its filters, and blocks are numbered after its own. Replicas would have to agree on all of those.
- Checkpoints fall at random places on purpose, and sooner on a node that is short of memory. A follower that waits for its leader's can do neither.
- A checksum made by the leader vouches for whatever its memory held. Only building the file again shows that to be right, and a sample finds damage after it has spread.

It may pay with five copies, where four stores would be spared.

## Small changes

Each is a share of a profile on a crowded machine or on the quiet one, and none was timed alone.

| change | effect |
| --- | --- |
| A call's two row keys are made once, and without streams | That step went from 0.8% to 0.5%. |
| A checkpoint adds hashes to the filter in order | None that we could see: 1.1% and 0.9%. |
| A batch's field names are matched in place (2f7b9e32) | None that we could see, so we removed it. Reading a batch is 3% either way. |

## What is left to try

- Fewer and larger rounds under load, which would cut the kernel's share and warm the code. They cost latency, which the checkouts can't spare.
- Reading a plain body with the stored values' own reader, which reads a larger state in a quarter of Jackson's time. It would be a second judge of what clients may send.
- A smaller answer row. Twenty of its 80 bytes repeat from one call to the next.
