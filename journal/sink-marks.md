# A sink's progress is stored on every shard

**The problem.** Three bugs had one cause: the sink inferred what an operator meant from how its offsets moved.

- [Any offset that was set after a loss](bugs/skipped-record-hides-restore-loss.md) counted as a rewind, even one that moved forward.
- [Having no offsets](bugs/deleted-offsets-skip-lost-records.md) counted as starting at the beginning.
- [Leave for a change](bugs/changed-sink-repeats-its-backlog.md) counted as proof that the last commit had covered all that was applied.

The options below were weighed by reasoning. Only the chosen ones were built.

## After a loss

| option | verdict |
| --- | --- |
| Count an offset only if it is earlier than the one that a task objected to. | Still a guess: a rewind that is too short passes. |
| Keep one mark for each partition, in the directory. | It proves a restore, which is one cut. After `assume-lost` each shard has lost its own tail, and the directory may have lost nothing. |
| Keep dated marks, and compare them with the time of each shard's loss. | It needs clocks, a history of marks, and a margin. |
| Have each shard keep the highest offset that it has applied. | Lanes overtake each other, so a lost record can be lower. |
| Seek back by itself, to the mark. | With no mark it would apply a whole topic that an operator had chosen to leave out. |
| **Write the settled offset to every shard, and go on only from the lowest.** | Chosen. |

A mark enters a shard's log after every record that it covers was acknowledged. So any prefix of that log that holds the mark holds that shard's share of those records.
The proof needs no clock and no order between shards, and is the same for a restore and for `assume-lost`. A mark names its history, as a batch does.

No record waits for a mark. A task walks the shards with one write at a time and rests 20 ms after each, so a larger cluster has older marks and not more writes. An idle sink writes none.

Where there is no mark, nothing can be proved: the backup is older than the sink or than format 7. The operator then gives an explicit leave for that one history. 

At first a partition whose offset was within the marks went on by itself, and `alterOffsets` did nothing. An independent tester then lost records in silence after [a rewind](bugs/restore-hides-lost-backfill.md) and after [a topic was made again](bugs/restore-hides-remade-topics-loss.md).
A restored cluster can't know that offsets went backwards in the time that it lost. So a partition now needs both the marks and an offset that the operator has set, and the marks are [checked against the topic](sink-rewinds.md).

## At a change of settings

This needs an upper bound on what was applied, where a loss needs a lower one.

| option | verdict |
| --- | --- |
| Drain at a stop. | Connect allows five seconds, and a task may hold 16 MiB. It does nothing for a failed or killed task. |
| The task notes its furthest record at a stop. | A killed task notes nothing. |
| The task notes each poll's end before it sends. | One more commit before every record, on the directory. |
| The task notes a bound far ahead. | After a kill, a slow topic may never reach it. |
| **Each shard notes the furthest record that it applies, in the same batch.** | Chosen. It is exact, and costs one row for each partition and batch. |

Our first plan judged each partition as it was assigned. Then one partition could run under the new settings while another refused them, after which neither settings would start.
So the change is granted for the whole sink at once: every partition's settled mark must have reached its furthest record.

Settled is not committed, since a worker can die between the two. So the settled mark is stored as the partition's floor, and records below it are passed over. That also makes a rewind across a change harmless, which the manual used to forbid.

The floor was first the furthest record that a shard had noted. An independent tester found two kinds of record above that, which a rewind then applied: the old converter's last dead letters, and all that 0.6.0 had applied to a quiet partition.
A floor also needs a time, and the task never sees a converter's dead letters. So a settled mark has the worker's time at which it was made. The time of the change was rejected, since it would pass over a topic that was made again while the sink stood.

We first asked this of every change. `renamed-handler-repeats-records` still passed, but with a refusal that nobody could have mended: the deploy had removed the old handler.
An object knows a record again under any handler, so a change of handlers alone needs only the leave.

## What remains

- A floor tells a remade topic's records by their timestamps. It would pass over those that a producer dates before the change.
- It would not pass over a last dead letter whose timestamp is later than the worker's clock was at its mark.
- A worker that was frozen with a batch in hand could send it after the change was granted, until [shards had fences](sink-changes.md#the-fence).
- A start's key names no sink, so starts are marked by their saga's type. Two sinks that start one type from one partition hold each other's changes back.
