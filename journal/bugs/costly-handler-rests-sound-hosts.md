# A costly handler gets sound hosts rested

**Found by** an independent tester (a model), on six real nodes.

**Harm.** One shard got more calls of a 2 ms handler than its loop could run. Within a minute, one to three sound hosts were rested as slow, in 3 runs of 3. Twice, shards were split for good.

**Cause** (read). `NodeSpeed.speed` counts turns, whatever they cost, and `Speeds` compares that with the median. [Slow trios](../slow-trios.md) admits this.

**Open.** The check is `checks/finds/costly-handler-rests-sound-hosts`.
