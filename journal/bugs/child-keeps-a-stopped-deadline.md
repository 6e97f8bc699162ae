# A child undid its tree for a deadline that had stopped

**Found** by an independent tester. A child of 7 s, beside a wait of a day, was undone after the root's bare 4 s.

**Cause.** A child got a copy of the time left, taken before the wait beside it had begun. Nothing corrected the copy when a rest or an upgrade moved the root's deadline.

**Fix.** Only the root undoes a tree for time. The copy remains as a forecast, by which late calls are passed over, and is put off when it is reached. Sending each change down the tree would need a new message, and would race with the child's timer. The cost: while the root's shard is down, a running child holds what it took, as a prepared one always did.

**After a restore,** a parent in doubt waited for all its children without limit, in case one had a listed call, so those timed out by their copy. It now waits only for a child that has reported being held up, as one with a listed call does. `RestoredChildTimeTest` shows it.

**What remains.** A child in doubt that was once held up still times out by its copy. That includes the waits beside it, but not a later rest.

**Test.** `PlanTimeTest.aChildRunsOnWhileItsRootsDeadlineStandsStill`.

**Tried and taken back.** In b5ff7795, a child that was no longer held up took back its report, so that its root's deadline decided. `RestoredChildTimeTest` then passed.
But `LedgerTest` no longer caught the planted bug `child-misses-restore-grace`, and we had no time to write a test as strict. That commit is the place to start again.
