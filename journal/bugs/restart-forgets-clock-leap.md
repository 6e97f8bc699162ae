# A restart or a split forgot that the clocks had leapt

**Found by** us, by reading, when [keys were first held to the monotonic clocks](../what-a-shards-time-guarantees.md#keys-and-the-monotonic-clocks). It was a known issue with no test.

**How it showed.** Every clock of a shard leapt two days forward, which for a single node is one clock. Its keys held until a restart or a split, and a repeated deposit then applied twice.

**Cause.** Only `SteadyTime` knew of the leap, and that is in one replica's memory. A replica that had moved lacked it too.

**Fix.** The leader stores the leaps that it knows of in the row `Leaps`, and each replica takes over those that it did not see, before it lets anything expire. The row is new in format 7.
A leap of up to 2 s is left out, since a late reading looks the same.

| option | verdict |
| --- | --- |
| Store it as a gap, which format 6 has | A gap pauses expiry and can't shift it, so a sleep of seconds would keep keys for a second retention. Not built. |
| Store one lag and its end | With a leap each day, as on a laptop, the lag would only ever grow. Not built. |
| **Store each leap, with its own end** | Chosen. |

**Cost.** One small write for each leap, and one more row to read at an election and every 30 s. If the leader's machine alone was suspended, every replica now keeps keys that much longer, for one retention.

**What remains.** [A leap that no running leader has recorded](../unavoidable-limits.md#clocks-that-leap-while-their-nodes-are-down) looks like an outage. `ClockStepsTest.orTheClocksLeapWhileNoNodeRuns` is expected to fail.

**Tests.** All seven cases of `ClockStepsTest.andThoughEveryNodeThenRestarts` and `orItsShardThenSplits` failed before. The first also checks that the keys then go on time.
The seeds have only one wrong clock at a time, so they reach the row through suspensions and slow clocks.
