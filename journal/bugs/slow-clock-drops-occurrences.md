# A slow clock and a restarted follower cost a schedule its occurrences

**Found by** an independent tester: 12 firings for 34 occurrences, while the shard took writes throughout.

**Cause.** With two live replicas, the time that has passed is the slower clock's. It leapt when the third returned, and any such leap was taken for a pause.

**Fix.** The leader keeps its best idea of the true time at each round, which a slow clock does not hold back. An outage is a gap of over 2 s from that to what has certainly come by the next round.

**On the way.** The monotonic time between rounds was the suggested test. It misses a machine that sleeps, whose ticker would then fire for every second of the night.

**What remained.** A new leader knew only the time of the last batch, which a slow clock holds back. That was [mended later](restart-with-set-clock-drops-occurrences.md).

**Tests.** `SchedulesTest.aSlowClockBesideAStoppedNodeLosesNoOccurrence`. `occurrencesMissedWhileEveryNodeSleptFireAsOne` holds the other side.
