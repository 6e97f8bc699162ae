# An old map could pass for a whole one

**Found by** reasoning, when [the directory](../directory.md#health-needs-a-whole-map) and [health](../health.md) were designed. Both parts were reproduced in the simulation.

**A stale report.** The directory dated reports by their arrival. One from before a move, delivered late, let a wiped node say that it was whole without the shard that it had been given. A deposed leader's report would do the same, and removing a node relied on the same dates.

From format 3, each reply carries a reading of the directory's clock. The node sends it back, advanced by its own clock, with how long ago each leader sent a round that a counted follower has answered. That is a moment at which the leader certainly led, and it needs no common clock. A challenge and an answer would have cost another second at every start.
We first accepted only rounds sent after the reading arrived. A starting node reports as often as a leader sends heartbeats, so for some phases none ever was, and `DeadNodeTest` caught that.

**An early 200.** `/health` trusts the saved map after 3 s, in which a forgotten shard's peers should have called. The time ran while the node was cut off, so it said 200 as soon as it reached anyone. It now runs from first contact.

**What remains.** If a forgotten shard's peers are all unreachable while other leaders are not, `/health` still passes. The node can't tell that from another shard's being down, which must not fail it. `/health/steady` is the word on data.

**Cost.** About 20 bytes in a report and 5 for each shard. Confirmation takes up to 0.2 s longer, and a second more under a new directory.

**Tests.** `HealthTest.aReportFromBeforeAMoveDoesNotVouchForTheMapHoweverLateItArrives` and `timeSpentCutOffDoesNotMakeAnOldMapTrusted`.
