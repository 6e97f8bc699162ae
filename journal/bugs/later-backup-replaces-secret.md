# A repeat got new keys if it was late, or another backup had begun

**Found by** reading: the manual listed both as things to reconcile.

**Cause.** A secret had to end before any id used with it could come again, and a backup replaced any that had under half a retention left.

**Fix.** A restored secret serves until a whole retention after the release, and no backup replaces it. In return no id that was used with it is forgotten until
then. So a backup needs only a secret that lasts until the next, and replaces it only otherwise, going by the time since the last.

**What can't be fixed.** The secret must change some time, unless every id is remembered for ever. A backup from before a change can't know which lost purchases
came after it, so deriving each secret from the last would not help. Nor can the restored cluster tell a repeat from a new purchase, so holding such calls would
mean holding all. Never replacing the secret at a backup was rejected too: the change would then fall between two backups, and cost the latest its keys.

**Cost.** A restored cluster keeps some ids for up to two retentions. If regular backups stop, the last one covers the purchases of one interval for certain, where it
covered half a retention.

**Test.** `RestoreTest.aLaterBackup*` and `aRepeatGetsItsOldKeysForTheWholeRetention*`, which failed before, and `theLatestOfRegularBackups*`.

**Since then,** [counts of uses and eras](manual-backup-costs-nightly-its-secret.md) have replaced this design, and mended what it called beyond fixing.
