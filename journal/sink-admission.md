# When a Kafka sink may take a partition

Two faults had one cause: the sink assumed something that it could have checked.

- After a loss, the connector lifted its guard in `alterOffsets`. Connect calls that before it alters anything. `failed-rewind-unblocks-sink` misspelt a topic, got 500, and saw c applied without the lost b.
- A record is known at its object, by its timestamp. A changed converter, transform or object could send a replayed record elsewhere, and so apply it twice. `PipelineTest` held this as an open bug.

`Admission` now decides both before any record is read.

## Knowing that the offsets were set

| option | why not |
| --- | --- |
| Check the topics' names in `alterOffsets` | It catches one cause. A wrong partition, or a group that is not yet empty, fails later. |
| Put the history in each commit's metadata | Connect shows a task no metadata, and a connector has no Kafka client. |
| Have the task seek to the requested offsets itself | A request that was answered with 500 would take effect. |
| Lift the whole guard when one task sees one requested offset | Kafka alters partitions one by one, so half a request can succeed. |
| Compare the first record's offset with the request | A transaction's marker, a compacted record or a filter makes it later, and a sound rewind would be refused. |
| **Compare each partition's position with the request** | Chosen. |

Only a commit shows a task its positions. So it pauses each partition as it is assigned, and asks for a commit. A sink in its first history resumes at its next poll, within 200 ms, and pays nothing for each record
but two reads of a flag.

A deletion of offsets gave the most trouble, since a task can't tell the start of a trimmed topic from an old commit. Two facts need no guess. A partition at offset 0 has committed nothing, so it may always go on.
And if Connect asks to delete no offsets at all, the sink has none, so the whole guard can be lifted. That covers new connectors. On a trimmed topic, an old connector needs explicit offsets.

The notes use the route that 0.5.0 already has, under hashed names. So no stored format changed, and a cluster can be in the middle of its upgrade. The note that 0.5.0 reads keeps its form, and a task of
that release beside ours errs by stopping.

## Knowing that the settings are the same

A note holds a digest of the object or saga, the handlers, and all settings of converters, transforms and predicates. We don't judge which of those matter: a new password for a schema registry needs leave too.
The leave names both digests. With only the old one, a leave that stayed in the configuration would have allowed a later change from the same settings.

A sink with no digest takes its present one, so sinks of 0.5.0 go on. The rule that converters be named is in `validate`, which Connect runs only on new settings, for the same reason.
Until such a sink names them, a change of its worker's defaults is not seen.

## What no design avoids

- A sink with a new name and new handlers looks exactly like a second sink on the same topic, which must apply every record. Only `skald.former.handlers` can say which it is.
- A record at which a converter fails never reaches the task, which has no key under which to note it. If the same converter takes it in a replay, it is both a dead letter and applied. The manual had said both
  that no dead letter is ever applied and that this one can be. It now tells the two kinds apart.

The code for clusters of format 4 went. In all, the connector gained 239 lines.

## Tests and checks that were inverted

| before | now |
| --- | --- |
| `PipelineTest.aReplayHasNoEffectWhateverHasChanged`, an open bug | `aChangeOfWhatRecordsBecomeFailsTheTaskBeforeItSendsAny`, for eight settings. Its case of a renamed sink is the first limit above, which `twoSinksGiveOneRecordToTwoHandlers` shows. |
| `noRecordGoesToAnotherHistoryUntilTheOffsetsAreSet` | It also makes three requests that Connect does not carry out. Two more tests cover a half-done request and a sink with no offsets. |
| Tests and three checks that change a sink's handlers | They give leave, and then assert what they did before. |
| Tests of a cluster of format 4, and of a connector of 0.4.0 | Deleted with that code. Keys that 0.4.0 stored are still tested, by sending them directly. |

## An independent tester's review

The replacements above are as strict as what they replace. `connectors-roll-and-rewind` adds what nobody had run: a roll and a change of plugin from 0.5.0, with two tasks, four partitions and a trimmed topic.

- **Every sink must now name its converters,** since a task checks that as it starts. The exception for old sinks left a worker's change unseen. It also cost those sinks a leave later, as soon as any other setting changed. Such a task fails before it notes a digest, so naming them needs none.
- **One deletion of offsets is not enough on a trimmed topic,** though the message advised it for a new connector. A partition at offset 0 goes on and commits, so even a new connector may have offsets to delete. The second deletion has none, which lifts the guard. The message now says so.
- **The advice on Connect's own dead letters was wrong.** Stopping the connector does not help if an earlier replay has applied the record. It is now [an assumption](unavoidable-limits.md#a-dead-letter-that-connect-writes).
