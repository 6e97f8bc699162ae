# Calls to a new service with limits wait unlisted in a roll

**Found by** an independent tester (a model).

**How it showed.** An upgraded node's 13 calls were neither sent nor listed until one particular node had been upgraded.

**Cause.** An old node led the shard that keeps the service's limits. It has no server for a service that it lacks, and waiting for a permit is no failure.

**Fix.** If calls have had no answer from the server for two leases, and some node lacks the service, `AttemptGate` lists them and stops their sagas' clocks. They spend no attempt, and ask again two seconds later.

**Rejected.** Listing them whenever some node lacks the service would also hold those whose server is upgraded, and would keep a deploy that removes the service waiting for ever. An answer from the old node would need a new frame.

**Test.** `NewLimitedServiceTest`.

**Open in part.** On the merged fixes and a busy machine, the check found 12, 13 and 10 of 13 calls listed in three runs. All were sent after the roll. We have not traced it, and guess that a call leaves the list while it asks again.
