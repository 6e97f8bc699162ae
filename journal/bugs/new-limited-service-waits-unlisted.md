# Calls to a new service with limits wait unlisted in a roll

**Found by** an independent tester (a model).

**How it showed.** An upgraded node's 13 calls were neither sent nor listed until one particular node had been upgraded.

**Cause.** An old node led the shard that keeps the service's limits. It has no server for a service that it lacks, and waiting for a permit is no failure.

**Fix.** If calls have had no answer from the server for two leases, and some node lacks the service, `AttemptGate` lists them and stops their sagas' clocks. They spend no attempt, and ask again two seconds later.

**Rejected.** Listing them whenever some node lacks the service would also hold those whose server is upgraded, and would keep a deploy that removes the service waiting for ever. An answer from the old node would need a new frame.

**Test.** `NewLimitedServiceTest`.

**The first fix listed too slowly.** On a busy machine the check found 10 to 13 of 13 calls listed. We guessed that a call left the list while it asked again, and then that the pacer withheld its turn. Reading the list every second showed that it only grew, by one call every two seconds.
Calls were listed for one round, and the silence then began anew. A round ends with its time slice or its batch, which on a slow node was after one call. Listing now lasts until no call is due. The test has 100 large calls for each order, of which the first fix had listed 205 of 300.
