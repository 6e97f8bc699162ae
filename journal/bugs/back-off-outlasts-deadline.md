# A step's last back-off used up its saga's time

**Found by** an independent tester, who would not accept a test that allowed three undone sagas.

**Harm.** A service with 36 calls a second failed for 20 s, and deadlines were 30 s. In 4 seeds of 10, one saga was undone though the service had been well for its last 10 s.

**Cause.** We had blamed quiet shards' small shares of the pace. But in three of those seeds the step had failed just before the service healed, with about 11 s left, and its back-off was 5 to 10 s.
It then joined a line that goes by due time, with too little time left to reach the front. In the fourth, a step waited 20 s after its second failure, and we did not find why.

**Fix.** Where its jitter allows, a step's longest back-off takes at most half of the time that is left. It is never under half of the longest delay, so it stays within its policy.

**Cost.** A step that is near its deadline may make one more attempt at a service that is still failing.

**Test.** `QuietShardsTest.aPacedServiceLosesNoSagaToAnOutageOfTwoThirdsOfTheirDeadline` allows none, and holds on 20 seeds of 20.
