# Failing calls used up a declared rate, and new calls waited

**Found** when `TroubledCallsTest.callsThatAlwaysFailOrSleepHoldUpNoOthers` measured 100 ms against a limit of under 100, after changes elsewhere had shifted its random choices. Over six seeds it gave 65 to 111 ms.

**Cause.** Held-back calls left new ones a share of a limit in flight, but none of a limit a second. A thousand failing calls kept the last second's count at the limit, so each new call waited for an earlier call to leave that second.

**Fix.** While new calls are expected, held-back ones leave 3% of the rate unused. The same six seeds then gave 43 to 56 ms. The test is unchanged.

**Cost.** A backlog under a declared rate drains up to 3% more slowly beside new calls.
