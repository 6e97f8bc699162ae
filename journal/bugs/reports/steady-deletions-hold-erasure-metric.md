# Steady small deletions hold the metric of erasure

Found by an independent tester. A regression: 0.4.0 passes.

**Harm.** Minor, and on the safe side. With `eraseWithin` at 4 s, `skald_erased_before_seconds` fell 9 and 19 s behind in two runs, in the second with no warning in the log. That meets the condition of `SkaldErasureBehind`, though its five minutes were not tried.

**Promise.** monitoring.md: the alert means that a node has not erased deleted data in time.

**Trigger.** Plain use. About 400 objects a second, each with one entry of a collection, are deleted on one shard.

**Cause** (read). `Eraser.noteBacklogs` asks only whether a queue has any row at each pass. It can't tell a row that came a moment ago from one that the last pass saw.
