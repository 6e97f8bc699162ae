# Restoring a newer backup after an older one paid twice

**Found by** an independent tester, on a real node. The manual had listed it for reconciling.

**How it showed.** The older of two backups was restored, and an operator rightly let a call with no name through, under a new random key. The newer
backup held that call under its first key. It was then restored instead, and made the payout again, unlisted.

**Cause.** A restore trusts every key that its backup holds, and could not know of the other restore.

**Fix.** `restore` leaves a mark among the backups, in a folder or a bucket. If it finds that of an older backup, the new cluster trusts no key, and
lists every call in doubt. `--no-calls-since` says that the other cluster was only inspected.

Always listing the unnamed calls that a backup holds would need no mark. It was rejected, since every call of an earlier format's backup is such a call.
The state needs no new encoding: it is a loss that has kept neither names nor hosts.

**Cost.** A restore with both other code and other hosts now lists the calls that its backup holds, even at a service whose hosts share keys.
No mark is left in a read-only place, which `restore` says, or by `--from-copy`.

**Test.** `RestoreMarksTest`, `RestoresTest`, and the check of this name.
