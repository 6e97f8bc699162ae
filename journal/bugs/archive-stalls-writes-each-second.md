# The archive stalled writes for a quarter of every second

**Found by** an independent tester. With a replica down and a clock 0.6 s slow, the p90 of writes rose from 7 ms to 160.

**Cause.** The shard cut by the later clock, and waited 250 ms for the earlier. That [bought nothing](one-fast-clock-reorders-archive.md).

**Fix.** It waits out at most 70 ms of a clock's error. Beyond that, it goes by the clock that was not outvoted before. Failing that, the cut is [in doubt](../timed-cut.md#seconds-in-doubt), and is taken by the earlier clock. The same check then had a p90 of 7 ms, in one run.

**Tests.** `ArchiveTest#oneWrongClockOfTwoNeitherReordersASecondNorHoldsWritesBack`, and `checks/finds/archive-stalls-writes-each-second`.
