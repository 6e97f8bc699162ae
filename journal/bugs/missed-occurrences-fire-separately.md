# Occurrences that fell in an outage fired as one

**Found by** an independent tester, who showed that the merging was uneven. The manual had listed the merging itself as intended.

**How it showed.** An hourly bill that met an outage of three hours was made once. If its handler was paused through two outages, only the longer was merged, since a schedule's row had room for one.

**Cause.** A leader recorded each gap of over 2 s, and a schedule skipped to that gap's end.

**Fix.** The next occurrence is worked out from the last one alone. The record of gaps is deleted, and a gap in an older row is read and ignored, so what was still owed at the upgrade fires. The row that listed a shard's gaps (`Table.BACKUP`, 24) stays on old disks unread: don't reuse its key.

We thought that catching up needed nothing new, which was wrong for [slow handlers](catching-up-refuses-calls.md) and for [an object's order](ending-overtakes-late-bills.md). A schedule is one row however far behind it is, it is bulk work, and after each firing it goes behind the others that are due. Ordering late schedules by their occurrences would keep two schedules of one object in order, but a short period would then hold up the whole shard's.

**Cost.** A long stop, or a restore of an old backup, is followed by one turn for each occurrence. Occurrences that were merged before the upgrade can't be made up, and a leader on 0.4.0 still merges.

**A sibling.** Setting a cron again works its first occurrence out from the present, and so drops one that is late. [Two fixes failed](cron-set-again-changes-late-bill.md) before one held.

**Tests.** `SchedulesTest`, `MendedClockTest` and `TimeInOutagesTest` count every occurrence, as do the checks `outage-merges-occurrences` and `missed-occurrences-fire-separately`. All but the third used to accept or demand merging. The simulation's `Alarm` now notes a skipped occurrence.
