# A child undid its tree for a deadline that had stopped

**Found** by an independent tester. A child of 7 s, beside a wait of a day, was undone after the root's bare 4 s.

**Cause.** A child got a copy of the time left, taken before the wait beside it had begun. Nothing corrected the copy when a rest or an upgrade moved the root's deadline.

**Fix.** Only the root undoes a tree for time. The copy remains as a forecast, by which late calls are passed over, and is put off when it is reached. Sending each change down the tree would need a new message, and would race with the child's timer. The cost: while the root's shard is down, a running child holds what it took, as a prepared one always did.

**After a restore,** a parent in doubt waited for all its children without limit, in case one had a listed call, so those timed out by their copy. It now waits only for a child that has reported being held up, as one with a listed call does. `RestoredChildTimeTest` shows it.

A child that had once been held up still timed out by its copy. From format 5, when its copy runs out and it is no longer held up, it takes back its report, and the root's own deadline decides.
Taking it back as soon as the child goes on was rejected: a root could then run out of time just after an operator had freed its child.
The cost: such a tree is undone up to five minutes later for each level, and one whose child is stalled waits for the operator.

**Test.** `PlanTimeTest.aChildRunsOnWhileItsRootsDeadlineStandsStill`.

**Tried and taken back.** In b5ff7795, a child that was no longer held up took back its report, so that its root's deadline decided. `RestoredChildTimeTest` then passed.
But `LedgerTest` no longer caught the planted bug `child-misses-restore-grace`, and we had no time to write a test as strict. That commit is the place to start again.

That change left the planted bug `child-misses-restore-grace` uncaught, since the line that it breaks now decides only in format 4. We first took the change back. `LedgerTest` now also restores a cluster that stays in format 4, which catches it.
