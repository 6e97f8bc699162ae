# A field that a build lacked passed for erased, and reached the feed

**Found by** an independent tester (a model), after [the first fix](removed-field-outlives-erasure.md).

**How it showed.** One deploy removed `phone` and added an `Unknown`, and the next dropped that. A turn then replaced the state, the metric of erasure passed, and the number was still on the disk. A rollback or `--force` did the same. The feed gave such a field even if `WRITE_ONLY` had hidden it, and left out one that an `Unknown` carried.

**Cause.** A build keeps a state's unknown fields for the sake of rollbacks, and knew nothing else about them. The check compared a build only with the running one's own fields.

**Fix,** in three parts.

- The check goes by all that the cluster has written, so it refuses to drop such an `Unknown`.
- While a running build lacks a written field and has no `Unknown`, the agreement has the time at which that began. No node's `skald_erased_before_seconds` passes it, and the directory's log names the fields. That covers rollbacks, `--force`, stopped upgrades and removals under earlier releases.
- Each shard's `StateHistory` has the fields that clients saw whole under the last build that had them. The feed adds only those, at any depth. Under an `Unknown` it adds a field only if this shape led the shard before the field came, which tells a rollback from a removal.

| rejected | why |
| --- | --- |
| Drop the field once the deploy is over | A rollback and a second deploy would lose data. |
| Drop it when a turn returns the initial state | That guesses what the handler meant. |
| Hold the metric only once a turn has carried a field | It is more exact, but only a walk over every object could release it. |
| Tell the feed of shown fields through the agreement | A node's copy may be older than the entry. A shard has met every build that wrote its states. |

**Cost.** A rollback past a state's added field raises `SkaldErasureBehind` after `eraseWithin`, even if no object has that field. Both records are new in format 7. A feed's entry is scanned only on a shard that has had a shown field which this build lacks. Nothing was timed.

**Left.**

- The metric moves on once a build can see the field. Turns that ran meanwhile did not erase it, so the operator must repeat them, as the log and the manual say.
- A field that only the other build's code can show is left out of the feed. So is one that no build has had since format 7. [A later fix](feed-misjudges-lacked-fields.md) gave the fields that were partly hidden, and left out those that an accessor had masked.

**Tests.** `LackedFieldsTest`.
