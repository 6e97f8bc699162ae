# The provider was swamped after a host died

**Found** by our own `bench host-death`. A provider that recovered just as a host died saw about 3.5 times its normal rate, against a promised 1.5, and over half of the accepted backlog missed its
deadline. The manual got a caveat, and two cases of `PacingTest` were made weaker.

**Cause.** [One budget](one-budget-for-calls.md) paced the calls that it knew had been held back, and all calls for 10 s after a time without a leader. Clients that wait outside the cluster come
back looking new, and can do so after those 10 s.

**Fix.** A returning call can't be recognised, but their number is known: it is how far the calls have fallen short of the normal rate. `Recovery` keeps that count, and hands it to the next leader in
the field that held the end of the slow start. Until it is made up for, or higher demand has lasted for 10 s, all calls share one token bucket, `Budget`. `Pacer` holds the rules.

**Cost.** New sagas are paced for longer after a fault, and those that were delayed or refused can wait tens of seconds.

**Tests.** `RecoveryTest` and `PacerTest`. The two cases of `PacingTest` are as strict as in 0.1.0 again. `-Dmarket.seeds=N` runs more seeds.

## On the way

| what we saw | cause | what we did |
| --- | --- | --- |
| New sagas were refused for over ten seconds after a brown-out had ended. | Not the starts that come back, as we had guessed. In the brown-out, deadlines dropped the last untried step, and admission took that for the end of the backlog, though 1,200 steps were waiting to be retried. It accepted some 2,000 more. | Steps that wait for a retry count as a backlog. |
| 507 calls against 499, on one seed in eight, when 36 quiet shards paused together. | By calculation, a shard that had two calls just before the pause put the missing ones down to chance. | When the loop itself has stood still, chance is not allowed for. |
