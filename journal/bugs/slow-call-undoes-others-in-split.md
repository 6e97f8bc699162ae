# One slow call held up a quick service's others during a split

**Found by** an independent tester, in [an unreleased fix](split-discards-answers-of-calls.md). 0.4.0 passes.

**How it showed.** A bank took 9 s over one charge while its shard split. Of 481 sound checkouts with a limit of 5 s, 15 were undone and 33 were refused.

**Cause.** The shard waits for the attempts in flight, and held back all calls to any service that had one over a second old.

**What failed.** We first held only services that usually take over half a second. The same tester then showed it again with a bank of 0.6 s: we had sorted services into two kinds, where what matters is how long the wait will last.

The second design held a service by its slowest action, so a statement of 8 s held up the same bank's charges. Holding each action apart would need a queue of new calls for each, on the checkout's path.

**Fix.** An attempt is allowed twice its action's usual time, and at least a second. One that is later may take the whole wait. A service is held only once the expected wait is within its quickest action's allowance.

**Not covered.** A service is still held for about one of its quickest answers, so a saga with less time than that to spare is undone. And slow attempts that begin during the wait can be cut off by its end, so their plain declines wait for an operator: `slow-declines-stall-in-split` had 5 of 76, against 10 on 0.4.0.
Each is the other's cure. Only handing attempts in flight to the next leader would mend both, which [was built later](slow-declines-stall-in-split.md).

**Test.** `PlannedChangesTest.oneLateAnswerHoldsUpNoOtherCall` and `norDoesASlowActionOfTheSameService`. The checks are this one, `slow-call-undoes-others-at-usual-bank` and `slow-action-undoes-quick-one-in-split`.
