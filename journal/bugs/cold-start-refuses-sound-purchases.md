# A new cluster refused sound purchases in its first seconds

**Found** by an independent tester, before any release. With three fresh nodes on four cores and 60 checkouts a second, 8 to 49 got 429 in 9 of 15 clusters, nearly all with no start-up cache. 0.2.0 refused none in 11.

**Cause.** Not the pacing of calls, which was the first guess. Every refusal that we logged came from a shard's queue of starts. The cores were full with cold code, the compilers and the rehearsal, so
the queue's wait rose to between 400 and 700 ms. Three rises in a row made it congested, with some ten requests in it, though it would have caught up as its code warmed.
0.2.0 has the same rule, and stayed just under it. The rehearsal, which runs the same code as a leader, now takes 1.9 CPU-s against 1.2, and its profile has no single cause.

**Fix.** A rising wait does not make the queue of starts congested until its leader has served 200. A wait of over a second still does. The count is each leader's own, so it also covers a restart and a change of leader.

| clusters that refused any, with no cache, run in turn | before | after |
| --- | --- | --- |
| New | 2 of 6 | 0 of 6 |
| Killed and started again, with another busy process on the same cores | 2 of 2 (14 and 50 refused) | 1 of 3 (10 refused) |

**Cost.** A new leader that really is overloaded, and too slow to serve 200 starts in 600 ms, lets them wait for up to a second before it first refuses any.

**What is left.** Cold nodes that are so short of CPU that a start waits for over a second still refuse. Calls to objects have no such allowance, since their queue's congestion is what finds a flooded object.

**Tests.** `AdmissionTest.firstSagasThatAreSlowOnlyWhileTheirCodeIsColdAreNotRefused`, `firstSagasThatStaySlowAreRefused`, and `CongestionTest.aQueueThatIsWarmingUpIsCongestedOnlyByTooLongAWait`.

## What failed

Leaving out the rehearsal did not cure it. The loops then did that warming themselves, with twice the CPU, and one of two undisturbed clusters still refused.
