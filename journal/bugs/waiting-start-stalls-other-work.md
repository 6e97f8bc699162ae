# A handler's start that waited for the directory stalled and reordered other messages

**Found by** an independent tester, on real nodes, in [our fix for a missed raise](absent-node-misses-raised-retention.md). It was never released.

A handler started a saga under an id that had expired, while the leader could not tell whether the `retention` had been raised. The start was left with its sender, and that showed in two ways:

- With the directory down, every message behind it waited out the outage, and an unrelated saga was undone.
- If the sending shard split meanwhile, 9 of 12 senders' later events overtook their earlier ones. The tester filed this as `waiting-start-reorders-after-split`.

**Cause.** We reused the inbox's way of dropping a damaged parcel, which drops a whole channel's queue, but not that of the channel's successor.

**Fix.** That part is taken back. A handler's start goes by the longest retention that the shard has heard of, and clients still get 429.
Refusing the start instead would lose sound work in the first 3 s after every start of a node. Parking it needs that saga's signals and cancels parked behind it, which was not built.

**Cost.** With over three nodes, a handler's repeated start can run again on a shard that has had no leader since a raise, until the directory answers.

**Test.** `UnsureRetentionTest.aHandlersStartHoldsUpNothing`, which fails with the wait. `aHandlersRepeatIsRefusedThoughItsShardHasMissedARaise` shows the cost, and is expected to fail.
