# "Settled" said nothing about copies

**Found by** independent testers, who saw `skald nodes` say "settled" beside shards that lay in one region, or lacked a member.

**Cause.** It meant only that the planner had nothing more to do, which is also true when it can do nothing.

**Fix.** A cluster is settled only if, besides that, no shard is *exposed*: short of a copy, with a member that is silent or makes no progress, or with more copies in a zone than the nodes force on it. `skald nodes` counts those. The old meaning is `idle` in its JSON.

**Cost.** A script that waits for "settled" beside a dead node that can't be replaced now waits until the node is back.

**Test.** `ZoneSafetyTest.aClusterIsNotSettledWhileAShardLacksACopy`.

**Left as it is.** `/health/steady` speaks of one node. A rolling restart waits for it, and must be able to pass over a node that is down.
