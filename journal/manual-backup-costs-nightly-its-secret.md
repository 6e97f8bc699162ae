# One backup by hand makes the next nightly one lack the secret of its day

**Open.**

**Found by** an independent tester, on real nodes with a shortened day. A purchase that was repeated after a restore of the latest backup was charged twice, though the nightly
backups were punctual. Either a backup by hand came within three hours before a nightly one, or a trial backup came some hours before the first nightly one.

**Cause.** `BackupTimes` guesses when the next backup will come. It takes the evening backup for the regular one, and so the nightly one for an extra. It takes the first
interval for the period. Either way the shard keeps a secret that ends before the next nightly backup, and no backup holds its successor.

**Why it is not fixed.** No change was tried. Replacing the secret more readily costs earlier backups their keys, which other tests in `RestoreTest` forbid, and a better guess only
moves the gap. The fix is to make the next secret ahead of time and store it beside the present one. That changes the stored row, and the rules for how long a restored secret
serves and its ids are kept. There was no time to test that.

**Test.** `RestoreTest.aTrialBackupDoesNotCost*` and `anEveningBackupDoesNotCost*`, which are expected to fail. Each gets two keys for one purchase.
