# A sink's changes give each record to one set of settings

**The problem.** The guard on a change of settings broke three times. In its last form, a restore undid the change, and the replay had to make it again: the old settings ran, a task checked the marks once more, and it raised the floors once more.
The leave named only the last change, so two notes tracked where a replay stood among the others. An independent tester then found four ways past it:

| bug | what the design lacked |
| --- | --- |
| [A partial loss repeats records](bugs/partial-loss-repeats-changed-sink.md) | The second grant took the new settings' records for a backlog of the old ones. |
| [A partial loss gives records to the new handler](bugs/partial-loss-gives-records-to-new-handler.md) | One sound shard's mark stood for all. |
| [A frozen worker outlasts the change](bugs/frozen-worker-outlasts-sink-change.md) | Only tasks knew of a change, and shards did not. |
| [A replay makes false dead letters](bugs/replay-makes-false-dead-letters.md) | The ceiling came after the converter. |

## The rule

A sink has one list of all its changes, each with every partition's offset and time. So each record belongs to one set of settings for good. **A change is granted once, and no loss undoes it.**

- The list is the value of `skald.allow.change`, where no restore reaches it. It is also on every shard, where no partial loss takes every copy.
- A task runs only if it is its settings' turn. That is the first stretch of the list that some shard's [settled marks](sink-marks.md) have not reached. With no loss, it is the last.
- A task's keys end in the list's digest, its stamp. Each shard holds the stamp as a fence, and turns away any other.

A grant checks that nothing is applied past the change, sets the fences, and checks again. Only the second check is final. The first keeps an ordinary refusal from storing anything.

The options were weighed by reasoning. Only the chosen ones were built.

| option | verdict |
| --- | --- |
| Know a record whatever object it goes to. | That needs one shard to see every record of a partition, and so a second commit for each. A partial loss could still take that shard's memory and leave the effect. |
| Refuse any replay across a change. | The only way on gives all lost records to one set of settings. That is a wrong answer after a restore, and a repeat after a partial loss. |
| Keep the second grant, and name the settings in each mark of applied calls. | It mends one bug of the four. |
| **One list, in the leave and on every shard.** | Chosen. |

It deleted `LostChanges`, the list of floors and its merging, the second grant, and the stop at a topic that may have been made again. With no second grant to match, the leave can have times, which tell one topic from its successor.
The connector still grew by about 420 lines, for the fence, the copies and the bounded polls.

## The fence

| option | verdict |
| --- | --- |
| The task asks before each batch. | It can freeze between the answer and the batch. |
| The node checks a parameter, as it does the history. | A batch can wait in a paused node after that check. |
| A counter that each grant raises. | Two tasks that are granted one change would fence each other out. |
| The digest of the settings. | After a change and its reversal, a task from before both would pass. |
| **The digest of the list, in the record's key.** | Chosen. No request or row gains a field. |

A call's key has a stamp only after a change, which needs format 7. A start's key named no sink, so it gains the name once the cluster is in format 7. Its refusal is still stored under the record alone.

The fence costs a shard one read of a row for each record. A changed sink's task reads every shard's fence as it starts.

## Keeping converters from other settings' records

Below a floor, the task has Connect move the partition, which is public API. Connect has nothing that ends a poll at an offset.

| option | verdict |
| --- | --- |
| Have the operator set `max.poll.records=1` or an interceptor for the replay. | The default would be wrong, and a connector can't set those for itself. |
| Read and convert the replay's records in the task. | It would be a second copy of Connect's handling of converters, transforms and errors. |
| **Wrap the worker's consumer, through a private field.** | Chosen, for a replay up to a change and nothing else. If the field moves, that replay fails before it reads, and `ConnectorsIT` fails first. |

## What remains

- The leave grows with every change, by about 40 characters for each partition. Nothing trims it, since a backup of any age may need it.
- If the cluster loses a change and the operator removes its leave before any task has restarted, nothing is left that knows of it.
- A failed sink's change of handlers ends at its settled offset. If the records that it had applied beyond that are lost, the new handler gets them.
- A task that *starts* with the old settings in the moment between a grant's fences and its note takes the fences back. The new tasks then fail. Closing that needs a compare-and-set across shards.
- No fence stops a start that a connector of 0.6.0 sends, or that was sent before format 7.
- A change that was made before 0.7.0 has no offsets, so it gives neither floor nor ceiling. [After a loss the sink asks for them](bugs/restore-repeats-sink-changed-on-0-6.md).
- A change of handlers now leaves a floor like any other. So a rewind no longer applies records from before it that the sink had skipped.
