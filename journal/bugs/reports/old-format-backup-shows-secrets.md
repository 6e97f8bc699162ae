# A backup of a cluster of the last release shows its secrets

Found by our own review.

**Harm.** Whoever can read the folder of backups has the application's secrets.

**Promise.** backup.md: a folder has the values under `[app]` only encrypted.

**Trigger.** This release's `skald backup` runs before the last node of the release before has been upgraded.
