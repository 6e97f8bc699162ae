# Connectors for Kafka

## The problem

An independent tester who built a shop on 0.3.0 had to write a Kafka consumer with its own retry loop, and a poller of the feed's cursors.
The same tester saw that a replay from more than a day back would apply records again, since keys last only for the `retention`.

The connectors are a plugin for Kafka Connect, which brings rebalancing, offsets and dead letters, and keeps Kafka's libraries off the nodes.
The options below were weighed by reasoning, and only the chosen ones were built.

## The sink's order

**The client's own batching** was the obvious base, and is wrong here. It passes over a call that fails without effect, as after a 500 or a 429 that outlasts the
time-out. That suits a caller who never sends the call again. Kafka does send it again, after a crash, and it could then succeed behind its successors.

**One call in flight for each key** is safe, but gives a busy key one record for each round trip.

**Chosen: lanes on the client's `Transport`.** A key belongs to one of four lanes. A lane has one batch in flight, which begins with its oldest unsettled records.
Every copy of every batch then holds only repeats and records whose turn it is, so a paused worker that wakes up needs no fencing.

The same reasoning says what may be a dead letter: only a record that every repeat would turn away. A 422 is stored under its key, and so is what causes a 409.
A 500 leaves the key unused and may depend on the state, so it fails the task, much as an object's event that throws is parked.
We first took a 400 for final, but it follows from the body and the build. A deploy between a crash and the replay could apply it behind its successors.

| option | outcome |
| --- | --- |
| The node stores every 400 under its key. | It would keep the dead letter, but changes the core, and every client that mends a body would meet 409. |
| Hold the key's later records until the offset is committed. | Connect does not tell a sink that a commit has succeeded, and a paused worker could still send the record. |
| A 400 fails the task, as a 500 does. | Built first. One producer's typo then stopped a whole topic, and the only way round was a setting that gave up the order. |
| **The sink asks the node to store it, as a refusal.** | Chosen. After a 400 the lane sends its batch again with `refuseInvalid`, and the record becomes an ordinary 422. Other clients are as before, and good records pay nothing. |

In a rolling upgrade an old leader may turn away what the next will take. So the lane gives that last chance only after the directory has said that all nodes have one build
and that no other is announced. It asks before the attempt: asked afterwards, the upgrade could have ended since an old node's 400. A fixed wait would be too short for
some upgrades, and would hold up every bad record. Builds that differ only in a constructor's checks have one digest, so only the announcement covers them.

With no dead-letter topic the key stays unused, since the task fails and a deploy may mend it. A saga's id stays unused too. It is the business's own, such as an order's number,
and using it up would bar the mended record. The id alone keeps a replay from starting the saga twice, or behind a later record.

Only a partition's oldest unsettled record fails the task. If any record could, an operator who skipped it would also skip earlier ones in other lanes.
The task checks each dead letter's write itself before it commits past it.

## Replays

| option | why not |
| --- | --- |
| Store each partition's highest offset in each object. | It needs no time limit, but changes the core, and is kept for ever. |
| Store a high-water mark in a topic of the connector's own. | It tells a backlog from a replay, but is a second store to keep in step, and a renamed connector or a lost topic defeats it silently. |
| **Judge by the record's timestamp.** | Chosen. It has no state. It also stops at an old backlog, where the operator must say to go on. |

The leave to replay is a time and not a flag, since a flag would stay on. The operator who meets the error may well raise the cluster's retention, which brings no key back.
At first a setting of the sink had to keep the old value, so the default was unsafe. Now the directory notes each raise in `KeptKeys`, which webhooks needed too.
A file on each node would have spared the core, but is lost with the disk and at a restore. The timestamp is in the idempotency key too, or a topic that was made again would have its records taken for repeats.

## The source's offsets

One offset for each shard would let several tasks share a type. But a split turns one cursor into two, and Connect without transactions saves each offset by itself.
So one task keeps all the cursors in one offset. That limits a type to what one task carries.

Connect saves an offset only with a record, which has two consequences. An idle type's cursors would expire, so the task writes heartbeats. And a new task that crashed before
its first save would begin again at a later present, so it writes no change until it has read its first place back.

## Measurements

`checks/kafka speed`, a million records a round on 2,000 uneven keys, all audited. Three nodes, a broker, a worker and the driver shared four cores, on a machine
whose load was 22 to 40 on 32 cores. The connectors' times include their start, the sink's last commit, and the consumer that audits the source. Figures are thousands a second, and the first round is cold.

| producer's `batch.size` | `/v1/batch` | sink | source |
| --- | --- | --- | --- |
| Kafka's default | 60, 117, 162, 169 | 68, 97, 88, 109 | 50, 73, 68, 100 |
| 256 KiB | 62, 140, 184, 174, 168 | 68, 88, 97, 97, 97 | 81, 96, 106, 139, 128 |

The aim was half of `/v1/batch` each way. The sink's worst round had 53%. The source's had 42% with Kafka's default, and 58% with the larger batches.

The source asked for a shard's next page only when Connect polled, so with three shards a transaction held at most three pages. It now reads on while Connect writes, up to the same 16 pages.
Both versions read the same million changes in each round, on a machine whose load was about 100. The last row is from a later run.

| version | `/v1/batch` | source | share in the warm rounds |
| --- | --- | --- | --- |
| A page for each shard and poll | 47, 113, 173, 147, 107 | 28, 52, 77, 69, 39 | 37% to 47% |
| Reading ahead | the same | 64, 65, 85, 85, 57 | 49% to 58% |
| That, with batches of 256 KiB | the same | 60, 94, 113, 80, 50 | 46% to 83% |
| Reading ahead, and writing each entry's JSON off the task's thread | 71, 139, 146, 154, 146 | 64, 78, 96, 93, 120 | 56% to 82% |

We kept the last. We nearly dropped reading ahead, since its first run gave 28% to 61% against the old code's 33% to 53%. Those were separate runs, beside a load that kept changing.

The sink started 30, 48 and 55 thousand sagas of one step a second. Our time limit cut off a fourth round.

`checks/kafka faults` passed with a million records, five splits, five kills of nodes, five kills of workers and five pauses of workers beyond their sessions.
Its small version, which the build runs, fails if the worker's process id is put in the idempotency key.
