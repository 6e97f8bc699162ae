# A mended clock is still blamed, and a restored second is out of order

**Found by** an independent tester. It is a gap in [an earlier fix](one-fast-clock-reorders-archive.md), and was not run on 0.6.0, which has that bug.

**Harm.** `restore --at` gives a state that never existed, with no warning, though only one clock was wrong at a time.

**Promise.** `docs/backup.md`: if "two clocks come to differ by over 70 ms while the third replica is down", `restore` "takes the last second before, and says so".

**Trigger.** One clock of a trio is 0.7 s fast, another node dies, and the clock is set right. Five seconds later, the other live clock goes 0.7 s slow. By reading, the two errors must match to within about 20 ms and a round trip, so this is rare.

**Seen.** Wallets that were paid in turn were 11 or 12 rounds apart, in 2 runs of 2. Without the first error, the restore stopped before the doubt and was in order.

**Cause,** read. `CutTiming.noteWrongClock` changes the row only when it has three readings, so the row outlives a time in which the two clocks agree. `WrongClock.rightOf` sees the same difference again, and picks the slow clock.

**Siblings,** read. An error that is handed on is seen the same way: the first clock is slow, and then the second is fast.

**Test.** `checks/finds/mended-clock-still-blamed`.

**Fix.** A clock is blamed only while its error is seen to last. The row goes in the first round in which two clocks no longer differ by that much. If both step at once they still do, but one is then the leader's, so a step of its own clock ends the blame too. `ArchiveTest#aMendedClockIsNotBlamedForTheNextOnesError` has both.

**Cost.** A comparison in each round, and the readings while a clock is blamed. By reading, two steps that both fall between two leaders are still missed.
