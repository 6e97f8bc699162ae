# A short suspension reordered a restored second

**Found by** an independent tester, after [the design](../timed-cut.md) had foreseen it. A leader was suspended with both clocks for 250 ms across a cut. The restored second held writes that had waited in its socket, and lacked earlier ones.

**Cause.** It woke believing that the cut was still ahead, and ran those turns before any peer had corrected it.

**Fix.** The first answer from a peer shows the suspension, and puts the next cut [in doubt](../timed-cut.md#seconds-in-doubt). The cut's own batch waits for such an answer. A backup's cut that is in doubt is kept by no replica, so the backup starts again.

I first meant to move the cut back to before that batch. But followers have applied the batch by then, and segments must depend only on the log up to their end.

**Cost.** One more round trip for one batch a second. That second can't be restored, and `--at` gives the one before.

**Tests.** `ArchiveTest#aSecondThatALeaderSleepsThroughIsNotOfferedOutOfOrder` and `#everySecondOnOfferKeepsOrderThroughShortSuspensions`, `BackupMomentTest#aCutThatALeaderSleepsThroughIsNoBackup`, and `checks/finds/suspension-reorders-restored-second`.
