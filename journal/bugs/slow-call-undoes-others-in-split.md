# One slow call held up a quick service's others during a split

**Found by** an independent tester, in [an unreleased fix](split-discards-answers-of-calls.md). 0.4.0 passes.

**How it showed.** A bank took 9 s over one charge while its shard split. Of 481 sound checkouts with a limit of 5 s, 15 were undone and 33 were refused.

**Cause.** The shard waits for the attempts in flight, and held back all calls to any service that had one over a second old.

**What failed.** We first held only services that usually take over half a second. The same tester then showed it again with a bank of 0.6 s: we had sorted services into two kinds, where what matters is how long the wait will last.

**Fix.** An attempt is allowed twice its action's usual time, and at least a second. One that is later may take the whole wait. A service is held only once the expected wait is within its own allowance.

**Not covered.** A service is still held for about one answer of its slowest action, so a saga with less time than that to spare is undone. Not holding it would leave its plain declines to an operator.

**Test.** `PlannedChangesTest.oneLateAnswerHoldsUpNoOtherCall`, the check of this name, and `slow-call-undoes-others-at-usual-bank`.
