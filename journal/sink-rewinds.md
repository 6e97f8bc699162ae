# After a loss, a sink asks Kafka

**The problem.** Five bugs skipped, repeated or misrouted records when an operator followed the manual after a restore. In each, the [marks](sink-marks.md) were true, but the sink needed a fact that a restored cluster can't have:

| the fact | who still has it |
| --- | --- |
| [Where the topic begins](bugs/trimmed-rewind-skips-records.md), and [whether it is the same topic](bugs/restore-hides-remade-topics-loss.md) | The broker |
| [Which records became dead letters](bugs/rewind-applies-dead-letters.md) | The dead-letter topic |
| [Where the settings were changed](bugs/restore-crosses-sink-change.md) | The connector's settings, if the leave says so |
| [Whether the sink was rewound](bugs/restore-hides-lost-backfill.md) | Only the operator |

So the sink asks each of them, and infers nothing. The options below were weighed by reasoning. Only the chosen ones were built.

## Asking Kafka

Connect gives a task no client, and none of its worker's settings.

| option | verdict |
| --- | --- |
| Put the facts in each commit's metadata. | A task is never shown it, and setting the offsets erases it. |
| Require the brokers' addresses and credentials in the sink's settings. | It breaks every sink at the upgrade, for a client that most never need. |
| Make those settings optional, and otherwise stop at every rewind. | The default would stall each recovery, though most have no dead letter. |
| Parse the worker's command line for its file of settings. | It misses config providers, and any other way to start a worker. |
| **Read the worker's settings from two private fields.** | Chosen, though it is no public API. |

That is the one place where the plugin goes past Connect's API, so we kept it off the usual path. A sink in its first history connects only when a change would otherwise be refused.
If a release of Kafka moves those fields, the task fails and asks for `consumer.override.bootstrap.servers`. `ConnectorsIT` would fail first.

## What a mark proves

A mark is now a run of offsets with none left out. A task's run joins the stored one if it starts within it. So a restart or a rewind keeps the run's beginning, and a skip or a late start moves it.
To know where it starts, a task now waits for one commit after every assignment, which takes at most one poll of 200 ms.

An offset is safe if the topic has it, and every shard's run covers all earlier records that the sink could have read. A run covers no record that is dated after it, which rules out a topic that was made again.

We first meant to call the topic's start safe when a run begins later. It is no later than any lost record. But an operator who followed that advice would apply records that had been left out on purpose.
The two cases look the same to the cluster, so the status gives the run's end, says what it can't know, and asks for leave.

A topic's id would be a better proof than a time. The sink would need its own client at every start to learn it.

## Dead letters

The sink compares the stored bytes of the replayed records with those of the dead letters, so no converter or transform can hide a match.
With Connect's context headers a dead letter names its record and its sink. The sink then has Skald refuse that record, as it does one that it can't read, so later replays need no search.
Without them, an equal record may be a twin, or another sink's dead letter. Passing over it would be a guess, so the sink stops and names it.

The partition's note keeps the offsets of the replay. A task that takes it over half-way searches again.

## A change in the time that was lost

Refusing the change was not enough. The old settings would then have taken the records from after it.
The leave is the one thing that the sink can have Connect keep, so it names each partition's offset at the change. The old settings stop there, and the new ones start only there.
Several lost changes are replayed in turn, each with its own leave.

That broke in three ways, so the rule is now that a sink stops wherever it can't prove which settings a record had: [between two changes](bugs/replay-passes-second-sink-change.md), and [in a topic that was made again](bugs/old-sink-settings-take-remade-topic.md).
The way out of each stop is [a leave that gives up no record](bugs/sink-status-advice-skips-lost-records.md).

That broke too, and [one list of all changes](sink-changes.md) replaced it.

## What remains

- A new topic whose records are all dated before the old one's mark passes for the old one.
- A dead letter that has left its topic is unknown to the replay.
- A worker that dies between a commit and its mark leaves a gap in the run. That costs a needless leave.
