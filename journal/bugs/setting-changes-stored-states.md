# A setting that changed an initial state changed stored states

**Found by** an independent tester (a model), as a sibling of [a deploy that did so](new-initial-state-changes-stored-objects.md).

**How it showed.** A deploy added a bonus of 100, taken from a setting. A restart with the setting at 7 changed the bonus of every wallet that had had no turn since. An initial value that came of the clock did so at every restart and change of leader.

**Cause.** An absent field took the running build's initial value at each read, and no check comes before a restart.

| option | verdict |
| --- | --- |
| Refuse to start, or to lead | An initial state that has the time, or a node's own setting, would stop a cluster that works. |
| Stall the states that lack the field | The same objects would stall, though their value is known. |
| Keep the first value in the directory | A read would depend on a node's copy of the agreement, and a restored shard may lead before it has one. |
| Keep the first initial state as one object | Its constructor would see a mix of old and new values, and an optional record that was empty at first has no fields to give. |
| **Each shard keeps the first JSON of each field** | Chosen. |

**Fix.** A shard has a row for each object type, `StateHistory`. A new leader compares it with its own initial state. Where they differ, `FirstValues` adds the first value to a stored state's bytes before the reader, an index or the feed sees them, so those needed no change. A state in the earliest releases' JSON has its own reader, which is given an initial state made of the first values. A value is forgotten when a build without its field leads, so a mistaken default can be rolled back and mended.

**Cost.** One row for each type on each shard, about the size of the initial state for each level of its nesting, and new in format 7. A turn looks in a map that is usually empty. Only a state that does not have this build's exact fields is scanned. Nothing was timed.

**Not covered.** A value that changed before format 7 stays changed. Shards whose first leaders had different settings keep different values, each for good.

**Tests.** `FirstValuesTest` and `OldFirstValuesTest`.
