# A service under the least rate was paced, and sound sagas were undone

**Found by** an independent tester, in [our fix for quiet shards](small-shards-rush-provider.md). With 20 checkouts a second on 24 shards, a provider's outage of 19 s undid 14 to 23 and refused over 220. On 0.4.0 it was 2 and 6.

**Cause.** A quiet shard took half of its share of the least rate as enough, so pacing really began at 15 calls a second, and not at 30.

**Fix.** The margin is three quarters of the reading's standard error, which is 15% for 24 calls. A quiet shard that paces on a low reading takes its ceiling from the least rate.
The check now has 2 undone and 39 refused.

**What we tried,** in simulation, with four seeds at 20 calls a second and two at 36:

| margin | undone at 20 a second | refused | peak after a standstill at 36 a second |
| --- | --- | --- | --- |
| 50% | 8 to 17 | 193 to 233 | 72 |
| 50%, with admission told the true ceiling | 9 to 18 | 186 to 226 | 72 |
| 20% | 0 to 7 | 22 to 46 | 70 |
| 15%, and the ceiling from the least rate (the fix) | 0 to 4 | 15 to 35 | 72 |
| None | 0 | 6 to 12 | 92 |

So the suspected second cause, that admission first expects 3 calls a second, made no difference, and we left it. With no margin, a service just over the least rate is rushed.

**Still open.** A shard knows only its own calls, so the threshold can't be sharp. A service that is rightly paced can also lose sagas to so long an outage: at 36 a second, 3 to 19 missed a deadline of 30 s with every margin above.

**Test.** `QuietShardsTest.aServiceUnderTheLeastRateCatchesUpAfterItsOutage`.
