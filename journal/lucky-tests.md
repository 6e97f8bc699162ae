# Tests that passed by luck

## The problem

Most scripted tests use one seed, and any change to the logged bytes changes what that seed draws. While the engine was
being replaced, tests failed and passed again with changes that had nothing to do with them.

`-Dmarket.seeds` could vary only the tests of pacing. Every simulated cluster takes its draws from one generator, so
`-Dskald.sim.shift=N` now adds N × 2³² to that generator's seed. Adding N alone would have replayed most seeds of a test that plays 1 to 5.

We ran 942 cases of `simulation` and `skald-testkit` on 8 to 12 shifts (fewer for `RecoveryTest`), and the known suspects on 31.
So a test that fails one time in twenty may well have been missed. Shares below are failing shifts.

## The system was wrong

| test | before | cause | after |
| --- | --- | --- | --- |
| `SlowHostTest.aSlowHostLeadsNothing…`, slow disk | 2 of 31 | The 3 s between a node's first two claims counted from the start of the checkpoint that prepares the first. One took 2.1 s. The gap now counts from the claim. | 0 of 40 |
| `PacingTest.aShardThatWasIdle…` | 2 of 10 | A rate that had fallen to 0 waited up to 200 ms to be saved. The next leader read 52 a second, took the silence for an outage, and paced its calls at 65. It is now saved at once. | 0 of 40 |

## The test was wrong

| test | before | what it assumed | now | after |
| --- | --- | --- | --- | --- |
| `SlowHostTest.aSlowHostServesAndLeads…` | 8 of 101 | That an election fits in 1.5 s, on a disk whose every sync may stall for 720 ms. | The same limits on an evenly slow disk. A second test keeps the stalls, and waits for the leaders. | 0 of 151 |
| `SlowHostTest.aSlowHostLeadsNothing…` | 3 of 31 | That the node is unready at the instant of its last hand-over. | Both must hold within the same 5 s. | 0 of 40 |
| `ColdReadsTest.aCachedObject…` | 10 of 10 | That a checkpoint empties the object cache. | It restarts the nodes. The rest are the drawn length of the cold read. Of 6 failures in 200 shifts, it took under 6 ms in four, and in two so long that the follower was refused. | 2 of 101 |
| `OverloadTest.aShardWhoseLoopIsFull…` | 4 of 8 | That the seed picks quick handlers. | It measures capacity by what was accepted, and waits for a busy loop's status. | 0 of 15 |
| `GrowthTest.aNodeThatOnlyItsPeersHear…` | 2 of 8 | That a random node can reach the directory. | It asks one that can. | 0 of 31 |
| `MovingTest.aBystanderFindsANewLeader…` | 1 of 8 | That the bystander hears nothing of the first move. | It is deaf from the start. | 0 of 31 |
| `UsedOnceTest.anIdGets410…ThroughASplit…` | 3 of 8 | That a checkpoint has followed the split. | It waits for one. | 0 of 31 |
| `FatalWorkTest.anActionUsesUpNoAttempts…` | 3 of 8 | That no node gets four of the six deaths. | Such a node is allowed its wait of up to 90 minutes. | 0 of 31 |
| `SagasAcrossBuildsTest.aSignalThatNoBuildCanJudge…` | 2 of 8 | That one of three seeds leaves a signal waiting. | It plays more until one has. | 0 of 31 |

A wrong guess: making the cold read last minutes, so that it could never be too quick. That failed 35 of 61, since the first call then timed out in its queue.

## Pacing needed a new design

Pacing estimated a rate from a few seconds, and inferred a fault from the calls that were missing from it,
so a small error moved the end of a recovery by seconds. We found no small rule that mended that.
[Pacing by faults](pacing-by-faults.md#the-lucky-tests) says what became of these tests.

| test | fails | what happens |
| --- | --- | --- |
| `PacingTest.aBrownOutEndsWithNoSurge…` | 3 of 10 | New sagas still wait 15 s after the service has recovered, behind its backlog. |
| `TroubledCallsTest.failedRetries…`, 60% failing | 7 of 31 | Failed retries pass the limit of 968, by up to 9% in those that we read. No rule keeps them to a quarter: they get whatever new calls leave of 1.45 times the normal rate. |
| `SoundLoadTest.aBurstIsServedOnceARecovery…` | 3 of 31 | The recovery starts its 10 s again while calls seem missing and a backlog lasts, and ends just after the burst begins. |
| `SoundLoadTest.aHandOverDoesNotBegin…` | 2 of 31 | It is expected to fail, and passes. |
| `PacingTest.clientsThatWaitedOutAnOutage…AnyLaterLeader` | 1 of 9 | A second has 501 calls, against 499. |
| `TroubledCallsTest.afterAWholeOutage…` | 1 of 12 | A second has 903 calls, against 200, on shift 9. The cause is not known. |
| `AdmissionTest.aSagaIsNotStartedWhileAShard…` | 1 of 12 | The p99 is 301 ms, against 100, on shift 12. The cause is not known. |

Three suspects failed on none of 31 shifts: `AdmissionTest.aPauseBelowCapacity…` and `undosAndCommandsPassAFlood…`, and `BadNeighboursTest.aNodeDiesWhileAHandlerHangs…`.

The slow disk also showed a cost in elections. Pre-votes wait behind a stalled sync and are released together, so both survivors stand in one term and split the vote.
A tie-break would save that round, but not the stall, so we left Raft alone.
