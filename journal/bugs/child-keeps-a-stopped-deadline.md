# A child undid its tree for a deadline that had stopped

**Found** by an independent tester. A child of 7 s, beside a wait of a day, was undone after the root's bare 4 s.

**Cause.** A child got a copy of the time left, taken before the wait beside it had begun. Nothing corrected the copy when a rest or an upgrade moved the root's deadline.

**Fix.** Only the root undoes a tree for time. The copy remains as a forecast, by which late calls are passed over, and is put off when it is reached. Sending each change down the tree would need a new message, and would race with the child's timer. The cost: while the root's shard is down, a running child holds what it took, as a prepared one always did.

**What remains.** After a restore, a parent in doubt waits for its children without limit, so those still time out by their copy. That now includes the waits beside them, but not a later rest.

**Test.** `PlanTimeTest.aChildRunsOnWhileItsRootsDeadlineStandsStill`.
