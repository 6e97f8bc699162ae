# Parked events undid sound sagas

**Found** by an independent tester. With 12,000 events parked behind one that threw, every saga that used another handler of the object was accepted and undone.

**Cause.** Over its quota, the object failed each step, which is final.

**Fix.** The quota only refuses work that has not been accepted. A step runs however much is parked. Making it wait for the count to fall was rejected: slow steps are themselves counted, and it would still meet its deadline. A slow step that is parked over the quota now sends the notice that events send, so new sagas get 429.

**Test.** `ParkedEventsTest.aStepIsAppliedHoweverManyEventsItsObjectHasParked`.
