**Harm:** wrong answer, and whatever the faulty build does to the data. A rollback ends with exit code 0 and the build that it was to remove on every node.

**Promise:** `cluster.md`: if a roll "has stopped, or was interrupted", "run it again with `--resume`". `upgrades.md`: "To roll back, give it the older build."

**Trigger:** an upgrade is interrupted half way. The rollback stops before its first wave, here because the interruption left a node down. The operator starts that node, and runs `skald upgrade --resume`, which takes no `--classpath`. An ordinary fault.

**Seen** by an independent tester: `--resume` put the faulty build on n2 and n3, and it credited 30 of 30 deposits twice, in 2 runs of 2. The only sign is `lib/2` in the last line. When the rollback did not stop, it took none.

**Cause:** `RollProgress.fresh` saves nothing until the first wave begins, so `run/upgrade.json` still describes the earlier upgrade. `UpgradeCommand.removeUnlessNamed` deletes the rollback's code, and `unfinished` then finds the earlier build to be the newest.

**Siblings,** by reading: a rollback that is refused or interrupted while it waits for the new plan's sagas. A `restart` that stops before its first wave, whose `--resume` skips the nodes that an older, unfinished one had done, and says "Every node has restarted".
