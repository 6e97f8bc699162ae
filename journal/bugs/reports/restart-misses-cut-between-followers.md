# `restart` stops a node that says that it is not safe to stop

Found by an independent tester. It is the sibling that `guard-misses-cut-between-followers` names, and 0.4.0 has it too.

**Harm.** Every shard is down for as long as that node is. With 8 s between its stop and its start, about 75 writes failed at 10 a second.

**Promise.** cluster.md: a wave leaves each shard a majority. verify.md: a restart fails no request.

**Trigger.** The link between two of three nodes is cut, and neither leads a shard, here by `lead-nothing`. An ordinary fault, and an uncommon step.

**Cause.** Only `/health/safe-to-stop` tests that link. `Roll` and `WavePlanner`, which `upgrade` uses too, go by steadiness alone and never ask it.
