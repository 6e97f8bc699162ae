# A restore from the archive brings the latest data with earlier settings

**Found by** an independent tester (a model), from an earlier tester's lead.

**Harm.** The restored cluster has the writes that were made under the new `[app]` values, but runs with the old ones, and with the old `retention`. In the check it names an account that had been replaced, and keeps keys for an hour instead of two days. `restore` says nothing of it, and `release-calls --same-course` is accepted. If the value is a service's address, calls in doubt would go to a host that lacks their keys (not run).

**Promise.** `docs/backup.md`: a backup "holds the data, settings and code", and any second can be restored. `docs/restore.md`: "Skald refuses your word if the code or a setting has changed."

**Trigger.** The settings are changed with a rolling restart, and the cluster is lost before its next backup, which may be as late as `every`.

**Seen** in 2 runs of 2, over 30 s after the last restart. With a backup by hand after the change, it passed (one run). The check is `checks/finds/restore-reverts-settings`.

**Cause** (read). The archive's objects carry only the hash of the code (`Shipment.build`). `Schedule.lacksCode` takes a backup when that changes, and `RestorePoint.withItsCode` compares only that. Neither looks at the settings.

**Siblings** (read). `withItsCode` takes the settings of the latest backup with the same code, so a second from just after a deploy can get later ones. A change in the number of copies causes no backup either.

**Open.**
