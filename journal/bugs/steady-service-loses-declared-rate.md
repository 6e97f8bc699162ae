# A service with steady answers lost a third of its declared rate

**Found by** an independent tester, in [our fix for held-up requests](held-up-requests-pass-rate.md). With answers of 1.25 s, a limit of 100 gave 63 calls a second, and sagas were refused at 78 a second.

**Causes.** There were two, and only the first is a mistake.

1. An answer dates its attempt back, so after a slow one the permit is free at once. But the node said so only at its next renewal, up to a third of a second later.
2. A permit is kept until its answer. Until then, a request that the service is working on looks just like one that is held up, and all that are held up may arrive together.
   So a limit of L at the service allows only L unanswered requests, and by Little's law answers of T seconds allow L / T calls a second: 80 here. Version 0.4.0 got 91 because it did not hold the limit there.

**Fix.** A node reports as soon as a few permits have been dated so far back that they would be free before a renewal. The check now gets 76 calls a second, and nothing is refused.
That is still under the 78 that it offers, so a longer run would end in refusals. The manual had promised 90% for any steady service, and now gives what we measured in simulation:

| answers take, ms | 500 | 950 | 1,100 | 1,250 | 1,290 | 3,000 |
| --- | --- | --- | --- | --- | --- | --- |
| calls a second, of 100 | 93 | 93 | 86 | 75 | 73 | 82 |

Beyond 1.3 s, answers are no longer awaited. Giving up at 1 s would raise 75 to about 82, but let those services' held-up requests pass the limit, so we did not.

**Cost.** More reports for a service whose answers take over two thirds of a second: by calculation, up to 32 a second from each node on average.

**Test.** `DeclaredLimitsTest.aBacklogGetsMostOfASteadyServicesRate`.
