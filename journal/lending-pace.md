# Lending pace between shards

When a service slows just as one shard accepts a burst, the rest of the burst is undone. We tried letting that shard borrow the room that its node's other shards leave under their ceilings. Neither rule was kept.

These are runs of `PacingTest.aBurstOnOneShardMeetsItsDeadlinesThoughTheServiceSlowsDownUnderIt`, which asks for under 60 missed deadlines. Its ceiling is 180 calls a second.

| what a shard lends | seeds | missed deadlines | the service's peak |
| --- | --- | --- | --- |
| Nothing | 1 | 359 | 171 |
| Its pace above its normal rate, if it has no backlog | 1, 2 | 438, 391 | 166, 183 |
| All that it left unused in the last second, to a shard that is using its own | 1 to 3 | 184, 147, 159 | 168, 179, 176 |

The first did harm, perhaps because a faster drain admits more sagas. We had taken the test's bound of 750 for the starting point, and nearly kept it.

The second halves the loss, but by calculation lets 1.9 times the normal rate through if the lenders all wake at once, as when a brown-out ends.
What is left seems to be retries on every shard, which need the room that other shards give to new sagas. So a fix must share admission as well as pace, and between nodes.
