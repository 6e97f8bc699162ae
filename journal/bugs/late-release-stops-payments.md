# A late release stopped all payments, with no warning and no way out

**Found by** an independent tester, as the cost of [holding repeats whose count may be lost](restore-miscounts-reused-id.md). With nightly backups, a release can well come over a retention after the backup.
Every saga's and keyed request's call was then held for a retention. `release-calls` said "Outside calls go on", sagas timed out after 30 s, and letting one through by hand charged a purchase that was being undone.

**Cause.** The hold took it that the old cluster ran until the release and that clients reuse ids. The operator usually knows better, and could not say so. Deadlines knew only of the hold before the release.

**Fix.**

- `release-calls` says what stays held, until when, and which facts make it safe to send.
- `release-calls --accept-new-keys` ends the hold, at the release or later, and sends what was held. So a held call keeps its true date and is marked apart, where it used to have a false date.
- A saga does not time out while it waits for such a call.
- The hold goes with the request ([why](held-request-later-call-escapes.md)), so it no longer catches the steps and callbacks of work that the backup has.

**Rejected.**

- Holding only what may be a repeat. The restored cluster has no trace of a lost request. One lost use a day ago and two lost uses a day apart leave the same backup, and the same repeat needs a different key in each.
- Keys with no eras, which would end the hold of one restore in 64. A count would have to be kept for ever, or an id that rested for 32 retentions would get its old key again.
  Eras that start at another time for each id would hold a few purchases in every restore.
- Refusing the release. That stops the same payments, and the safe calls too, and aborts a recovery script that ran on 0.2.0 half way. So the exit code stays 0.
- An option for the time at which the old cluster stopped. It is no help if backups are rarer than the retention, or if an era began. The warning gives the time to compare with.

**Cost.** Seven bytes in each row and message of a held request. An operator still has to act after such a restore.

**Test.** `RestoreTest.aHeldPurchase*`, `theHoldSpares*`, `acceptingNewKeys*`, `aSagaThatWaitsForNoCall*`, and `OpsTest.aReleaseSaysIf*`.
`aBackupThatIsDaysOld*`, `*SeveralLaterBackups` and `aBackupOfARestoredCluster*` bring back the cases that the hold had displaced.

**On real nodes,** 6,000 purchases were held on three nodes, past their deadline and through a node's restart. All completed within 22 s of the hold's end, each call under one key.
That run showed a warning that named an era which had not begun: a shard had made its first secret just after another's cut. And with true dates, held calls were at first looked at every second, as if a clock were in doubt. Both are mended, with no test of their own.
