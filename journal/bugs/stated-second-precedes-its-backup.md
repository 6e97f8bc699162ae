# A restore to the stated second goes back a whole backup

**Found by** an independent tester. It is a regression under this trigger: 0.6.0 restored all 147 deposits, in one run.

**Harm.** An operator who restores `--at` the metric's second gets a state that is up to `every` older. `restore` does say where it stops, and the later backup is whole.

**Promise.** `docs/backup.md`: "`skald_archive_restorable_seconds` gives the latest second that every shard can be restored to".

**Trigger.** A replica is down, and another's clock goes 0.5 s slow. Every second is then in doubt, and the restorable time moves only with backups.

**Seen.** With a backup every 25 s, the restore held 6 of 151 and 1 of 130 earlier deposits, in 2 runs of 2. With right clocks it held all 216.

**Cause,** read. `Restorable` gives the backup's cut in milliseconds, and the metric rounds that down. The second is then just before the backup, so `RestorePoint.at` takes the backup before, and stops where the doubt began.

**Siblings,** read. The console's tile rounds the same way. With `keep = 1`, or while the first backup is the only restorable time, that second is refused. So it is after a broken chain, until the archive passes the new base.

**Fix.** A whole second also names a backup that was cut within it. If the archive can't give that second's start, because it is in doubt, missing or before the first backup, `RestorePoint.at` takes that backup and says so. That covers the tile and both other siblings, and archives that are already stored.

**Cost.** Such a restore may hold up to 999 ms of writes after the second's start. The warning gives the exact time. A time with a fraction never leads to a later state, and nor does a second that the archive has.

**Rejected,** by reasoning. Rounding the metric up would state a second whose last writes no restore has. A metric with a fraction is exact, but `date` and people cut the fraction off.

**That fix was replaced.** An operator gives `--at` to get back before a mistake, and a later backup may hold it. So `--at` now never goes past its time, and the metric and the tile round a backup's time up. That second names the backup where the archive lacks it or doubts it, and `restore` says exactly where it stops. The price is the one that was rejected: the metric can then be up to 999 ms too hopeful.

**Test.** `ArchiveReadingTest`, and `checks/finds/stated-second-precedes-its-backup`.
