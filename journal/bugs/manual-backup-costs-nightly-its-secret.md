# One backup by hand makes the next nightly one lack the secret of its day

**Found by** an independent tester, on real nodes with a shortened day. A purchase that was repeated after a restore of the latest backup was charged twice, though the nightly
backups were punctual. Either a backup by hand came within three hours before a nightly one, or a trial backup came some hours before the first nightly one.
The same double charge followed a restore of a backup that was overdue or not the latest, and a second restore.

**Cause.** An id that is used again must get new keys, and only a new secret gave it those. So a secret could not outlast the retention, and each change cost some backup its keys.
`BackupTimes` guessed when the next backup would come, so as to put the change where it did least harm. It took the evening backup for the regular one, and the first interval for the period.

**Fix.** The secret is never replaced, backups don't touch it, and the guess is gone. A reused id gets new keys from a count of its uses, which is stored under a hash of the secret, the id and the body.
A lost purchase's count is lost with it, which is just what its repeat needs.

Counts can't be kept for ever, so they start again in each era of 32 retentions, whose start goes into the hash. Each era begins where the last ended, so any backup can work out every later one.
A restored cluster stays in the era of its release for one more retention, and then begins another, since it has no counts of what was lost.

If an era began between the backup and the release, nothing can tell on which side a lost purchase came, or tell its repeat from a new one. For a retention from that start,
all such calls are held for an operator.

**What would not do.**

| Idea | Why not |
| --- | --- |
| Store the next secret ahead of time, or derive each from the last | The backup then has both secrets, but can't know which a lost purchase met. With a change every day, nearly every restore would have to hold all calls, or guess. |
| Counts that expire one by one, with no eras | A request that came again after its count had gone would get its first key, and a service that keeps keys for longer would not charge it. |
| A long-lived secret that only a backup replaces | The latest backup is always right, and nothing is ever held. But the one before a change charges twice, and its restore can't tell. |
| Eras that begin at a different time for each id | Every restore would hold some new purchases. |

**On the way.** A count's expiry is so far off that the store would have given it a window several retentions wide. A month later, ordinary keys would have fallen into that window,
and stayed on disk for days too long. A count's window is therefore one millisecond wide.

**Cost.** A row of 23 bytes, kept for up to 33 retentions, and two more hashes and look-ups, for each saga and each keyed call that makes an outside call. The time was not measured.
A restore that spans the start of an era holds new purchases too, for up to a retention: one restore in 64, if half a retention lies between backup and release.

**What is left.** A secret that 0.2.0 made has no counts, and ends as it did. The first backup at format 3 replaces it, so earlier backups don't cover what follows that.

**Test.** In `RestoreTest`, these failed before: `aTrialBackup*`, `anEveningBackup*`, `aRepeatKeepsItsKeyThoughTheNextBackupWasOverdue`, `aBackupHasTheKeysOfPurchases*`,
`aRepeatOfAnIdsSecondUse*`, `aBackupOfARestoredCluster*` and `aCallIsHeldIf*`. `anIdThat*` guard new keys for a reused id, and `ErasureTest.aLongLivedRow*` shows the window.
