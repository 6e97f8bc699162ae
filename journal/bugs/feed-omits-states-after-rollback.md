# A follower's copy went stale when `addToFeed` was rolled back

An independent tester (a model) rolled back the deploy that had brought `addToFeed`, made a deposit, and deployed it again. The deposit's entry had no state,
which is how an entry that changed nothing looks. The follower kept the old balance.

**Fix.** An applied or undone entry with no recorded state has an `error`, if its reader expects states. It does if the leading build adds them, or if one that
did has served its cursor. The cursor holds that as a field, from format 7, so a follower that reads during the rollback is told too.

**Rejected.** 410, as the feed of outcomes gives. That feed lacks the entry altogether, but here only one object is in doubt, and a read mends it. It would also
stop readers who want only the journal, in the ordinary roll that first brings `addToFeed`.

**Test.** `FeedTest.aChangeThatABuildRecordedNoStateForHasAnError`.
