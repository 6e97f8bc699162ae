# A nightly backup lacked the secret of the day's last hours

**Found by** an independent tester, on real nodes, with a day scaled to 24 s. A purchase made 21 hours after the latest of punctual backups, and repeated after a restore, was
charged under two keys.

**Cause.** A backup made sure of a secret for half the retention at most, so one that ended in the second half of the day was kept, and its successor ended at the same hour.
It also went by the last interval alone, which one extra backup shortens.

**Fix.** A backup makes sure of the whole time until the next, up to the retention, and the first takes that for the whole retention. `BackupTimes` keeps the schedule's period
apart from extra backups. The secret's row has two more numbers, within format 3.

**Rejected.** Going by the longest recent interval. Every extra backup would then replace the secret, and cost the nightly one its keys.

**What is left.** A secret can't outlast the retention, so backups must come at least that often. A restored secret ends a retention after the release, whenever backups come.
Keeping it longer would give an id that only the old cluster saw its old keys when it is rightly used again. The manual says to take a backup then.

**Cost.** The first backup at format 3 replaces the secret, so earlier ones don't cover what follows it.

**Test.** `RestoreTest.theLatestBackupHasTheKeys*`, three of whose four schedules failed before. `anExtraBackup*` guards against the rejected fix.
`aRepeatGetsItsOldKeysForTheWholeRetention*` needs two purchases under one secret, so it now takes its first backup before both.

**Since then,** [counts of uses and eras](manual-backup-costs-nightly-its-secret.md) have replaced `BackupTimes`.
