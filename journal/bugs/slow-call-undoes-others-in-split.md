# One slow call held up a quick service's others during a split

**Found by** an independent tester, in [an unreleased fix](split-discards-answers-of-calls.md). 0.4.0 passes.

**How it showed.** A bank took 9 s over one charge while its shard split. Of 481 sound checkouts with a limit of 5 s, 15 were undone and 33 were refused.

**Cause.** The shard waits for the attempts in flight, and held back all calls to any service that had one over a second old.

**Fix.** A service is held for the whole wait only if the late attempt's action usually takes over half a second, since its new attempts would then never drain. Otherwise its calls go on until the late one has ended.

**Not covered.** A service that is always slow is still held for about one of its answers, so a saga with less time than that to spare is undone. Not holding it would leave its plain declines to an operator.

**Test.** `PlannedChangesTest.oneSlowAnswerOfAQuickServiceHoldsUpNoOtherCall`, and the check of this name.
