# The feed gives a state without its added field while an older build leads

**Found by** an independent tester, on real nodes.

**Harm.** A wrong answer that lasts. The Kafka source writes the incomplete state once and moves on, so a store that is filled from the topic lacks the field until the object next changes. Nothing fails.

**Promise.** `docs/values.md`: an older build "never loses such a field". `docs/finding.md`: `addToFeed` "adds the new `state` to each entry that changed it", or "an `error` if this build can't read the state". `docs/upgrades.md` says that adding a field to a state's own record needs nothing, and can be rolled back.

**Trigger.** A build adds `points` to a wallet, and a wallet earns 50. `skald upgrade` rolls back, the wallet takes a deposit, and the build is deployed again.

**Seen.** The wallet had `{"points": 50, "balance": 505}`, and its last state in the topic was `{"balance": 505}`, in 2 runs of 2. With the deposit after the second deploy, the two agreed (one run).

**Cause,** read. The stored state keeps the field. `ObjectReader.describeChange` shows it through the leader's own class, with `model.show(model.read(...))`, which leaves out what that class lacks and sets no `error`. It makes the feed wait only for a later migration. The `typeHash` does not tell either.

**Siblings,** read. A follower that is behind loses the field from entries that the newer build wrote, too. So can one in a forward roll, if an old node takes over a shard. Reads, watches, indexes' rows and `skald export` show the same short state, and a newer Java client then fills the field with its `@Added` value.

**Test.** `checks/finds/source-drops-field-in-rollback`.

**Open.**
