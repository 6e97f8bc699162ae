# In the roll from 0.6.0, a slow clock reorders a restored second

**Found by** an independent tester. It is a regression: with 0.6.0 on the same nodes, the order is kept.

**Harm.** `restore --at` gives a state that never existed, with no warning.

**Promise.** `docs/backup.md`: if a shard can't vouch for the order of clients' writes, `restore` "takes the last second before, and says so". `docs/compatibility.md` excuses a fix that does not hold yet, but 0.6.0 needed no fix at this error.

**Trigger.** Two trios. In one, a clock is 0.18 s slow, two nodes run this build, and the third is stopped for its turn in the roll.

**Seen.** In 2 runs of 2, wallets that were paid in turn were out of order, by one round in one run and three in the other. With 0.6.0 they were in order, in one run.

**Cause,** read. 0.6.0 cut by the later clock, and waited up to 250 ms for the earlier. Beyond 70 ms, `CutTiming` cuts by the earlier, waits for nothing, and relies on the doubt. But it stores `CutDoubt` and `WrongClock` only from format 7.

**Siblings,** read. A slow clock of any error from 70 to 250 ms should do the same. Those seconds stay on offer after the roll.

**Test.** `checks/finds/slow-clock-reorders-archive-in-roll`.

**Fix.** Until format 7 a shard cuts by the later clock and waits for the earlier, for any error short of a dispute. A doubt that can't be stored is never relied on.

**Cost.** During the roll, a shard with a replica down and two clocks that differ holds its answers for that long in each second.

**Tests.** `ArchiveTest.whileNoDoubtCanBeStoredEverySecondKeepsOrder`, and the check.
