# After a restore, a repeat got the key of an earlier lost use of its id

**Found by** an independent tester. After the backup, an order was declined and forgotten, and then placed again with the same id and body, and charged. Its repeat on the restored
cluster got the first use's key. The card was charged twice, or the saga was undone with its charge standing.

**Cause.** A key takes in how often its request has come before, and that count came from the backup. That is right only if at most one use was lost.

**Fix.** Two uses lie at least a retention apart. So if the release comes within a retention of the backup, the count is right, and nothing is held. Otherwise a second use may lie anywhere
from a retention after the backup to the release, and its repeat may come a retention later. Calls of requests in that time are held, as at the start of an era. The secret stores the
time as calls are released, so a second restore keeps it.

**Rejected.**

- A key that needs no count. It would have to differ between any two times a retention apart, and yet be known from any time up to a retention later.
- Keeping ids until a backup has counted them. An id that is used daily would silently get yesterday's answer.
- Ending the lost time at `skald restore`. The old cluster may run until the release, and nothing records when it stopped.

**Cost.** With nightly backups and the default retention, a cluster that is lost so late that its release comes over 24 hours after the backup holds every keyed call for a day. Before,
nearly all of those got the right keys. The manual now says to back up several times in each retention.

**Test.** `RestoreTest.aRepeatIsHeldIfItsIdMayHaveBeenUsedTwiceSinceTheBackup`. It replaces two tests that required the old key from an older backup, which is the guess at fault.
Three others now take their backups later.
