# A sound burst waited for seconds, long after a fault

**Found** by our own [`bench host-death`](../cost-of-the-fixes.md): a fourfold burst, 10 s after the dead node was healthy again, had a p99 of 7 to 8 s in two runs of three. **It is open.**

**Cause,** as far as a simulation shows. The benchmark's own runs were not traced. A [recovery](missing-calls.md) lasts until 10 s after its backlog has gone. A leader saves how many calls are missing, and not how much
of that time has run. So when the returning node takes its shards back during those 10 s, they begin again, and a burst in them is paced. In a simulation of the benchmark,
the burst's p99 was 3,116 ms if the node came back 5 s after the drain, and 43 ms if it stayed away.

**Why it is not fixed.** The next leader would need the time that is left, which is a new stored field. It would also have to tell a hand-over from a second fault, after which the whole 10 s are needed.
Ending a recovery sooner has [made sagas miss their deadlines](missing-calls.md#brought-back) before, and we did not try it.

**Test.** `SoundLoadTest.aHandOverDoesNotBeginARecoveryAgain` is expected to fail. `aBurstIsServedOnceARecoveryHasRunItsTime` is the same without the hand-over, and passes.
