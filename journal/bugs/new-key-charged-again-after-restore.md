# A call that had been given a new key is charged again after a restore

**Found by** an independent tester, on a real node. **It is still open.**

**How it shows.** After the backup, an operator gives a call a new key, and it is charged. The restored cluster charges the repeat under the plain key.

**Cause.** The count of new keys is lost with the call's row, and [the repeat looks like any other checkout](../work-in-doubt.md#the-problem).

**What has changed.** The saga is listed once the recovery ends, with the key that both charges begin with. Refusing `--new-key` until a backup holds it would not help, since an older backup can be restored.

**Test.** None shows it. The check of this name passes only because `--new-key` is now refused after a 500, unless the service declares its failures final.
