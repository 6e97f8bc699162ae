# One fast clock reordered a restored second

**Found by** an independent tester. In one trio of two, a node was down and a clock was 0.7 s fast. A client paid 12 wallets in turn, and the restored second had 11 to 14 more rounds on one trio than on the other.

**Cause.** With two clocks, a shard cut by the later, and should have held its answers until the earlier got there. It gave up after 250 ms, and said nothing.

**Fix.** The shard remembers a clock that its two others have outvoted, and cuts by the other. If it can't tell which is wrong, the cut is [in doubt](../timed-cut.md#seconds-in-doubt), and is not offered. A backup no longer goes by wall clocks, so it is still taken, and keeps order even if all three of a shard's clocks are an hour wrong.

**Cost.** While a shard can't tell, the restorable time moves only with backups, and the alert fires. `--any-order` restores the later seconds.

**Tests.** `ArchiveTest#oneWrongClockOfTwoNeitherReordersASecondNorHoldsWritesBack`, `BackupMomentTest#soTheyAreIfEveryClockOfAShardIsWrong`, the planted bugs `archive-offers-doubted-second` and `cut-ignores-window`, and `checks/finds/one-fast-clock-reorders-archive`.
