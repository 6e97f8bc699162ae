# A costly handler gets sound hosts rested

**Found by** an independent tester (a model), on six real nodes.

**Harm.** One shard got more calls of a 2 ms handler than its loop could run. Within a minute, one to three sound hosts were rested as slow, in 3 runs of 3. Twice, shards were split for good.

**Cause** (confirmed). `NodeSpeed.speed` counts turns, whatever they cost, and `Speeds` compared that with the median. When the stand-ins queued too, as any host would, it split their shards, and shards never merge.

**Fix.** Three rules, which [slow trios](../slow-trios.md#a-verdict-is-only-a-guess) explains with their cost:

- A node reports the time that it spends in the application's code. What it spends there beyond the typical node's part counts as work done at full speed.
- A rest splits nothing, and a node that leads for a resting one is not split for its load either.
- Nobody rests while it, or a partner that would lead for it, is down or cold. So a restart also ends a rest.

The first version still failed one real run of two. A shard had just come back to its host, whose one report read 20%, and the last report alone decided whether a rest would pay. That now goes by the host's speed over all the time in which it lagged.

**Cost.** One more reading of the clock for each run of a plan or a parser. The report is a field of format 7, so a cluster that is rolling still judges by turns alone.

**Tests.** Five cases of `SpeedsTest`, `CostlyWorkTest`, and `checks/finds/costly-handler-rests-sound-hosts`.
