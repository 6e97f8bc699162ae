**Harm:** sagas hang with no fault. Each checkout whose card is declined during a split stays `compensating`, and keeps its stock, until an operator resolves its call.

**Promise:** every saga ends, and no stock stays reserved without an order. cluster.md has a split only pause its shard for a moment. Skald splits shards by itself.

**Trigger:** plain use. A shard splits while a call is in flight, and the service's answer is a plain `Refusal`.

**Seen** by an independent tester: 12 of 12 checkouts stalled with "it was refused, but an earlier attempt may have been applied", and 12 items stayed reserved, in 2 runs of 2. The bank had answered every attempt with 402. In the control, with no split, all were undone.

**Cause** (read): `Proposer.endRound` drops the leader's speculation for the split. `Calls.close` then orphans the attempts in flight, so their answers are thrown away, though the node lives. Each half finds a marked call with no outcome, which is in doubt for good.

**Siblings** (read): a planned hand-over, as for `lead-nothing`, a drain, a rolling restart or a rebalancing, and a failed check of the time in `Proposer.confirmed`. With `withMaxAttempts(1)`, a call that was answered with 200 should be given up as unknown.
