# After a rollback, one odd state blocks its shard's feed

**Found by** an independent tester (a model), on one real node with no fault. It came of trying the fix of [feed-repeats-removed-field](feed-repeats-removed-field.md), and 0.6.0 passes.

**Harm.** The page with that entry gets 500, even with `limit=1`. So a follower gets no later change of any object of that type in the shard.

**Promise.** `docs/finding.md`: "A build that lacks one of the state's own fields gives that as it is stored."

**Trigger.** A deploy adds a field to a state, and is rolled back while a follower has entries to read. One of those states has a map with two keys that each hold half a character, as `name.substring(0, 1)` gives for two emoji. A plain read of it gets 200.

**Seen.** The feed gave 500 with `The JSON has a duplicate field`, in 2 runs of 2, the first with a draft of the check. In the draft it had given the same page before the rollback. It passed with plain letters, and on 0.6.0 (one run each).

**Cause** (read). `ObjectModel.show` finds the shown names with `Json.tree`, the strict parser for clients' bodies, which refuses some of what Skald shows. [event-stream-halts-nodes](event-stream-halts-nodes.md) had the same mistake.

**Siblings,** not tried. That bug's other state, which is nested 500 deep, and any other that passes a limit of that parser.

**Test.** `checks/finds/odd-state-blocks-feed-in-rollback`.

**Fix.** The shown state's values are stepped over, and not parsed. `FeedTest.evenIfTwoOfItsKeysAreShownAlike` tests it.
