# A backup of a cluster of format 4 showed its secrets

**Found by** our own review of [the first fix](folder-backup-shows-secrets.md), which left such lists plain so that 0.4.0 could restore them.

**Fix.** Settings are sealed in every format. In an earlier format's list they lie outside the part that its release checks, with a checksum of their own.

That release would then restore without them, and say nothing: Tidewell would charge a simulated provider, if its own had a path in its address. So it is shown a `rebuildAfter` that it must refuse.
It quotes the value, which names the settings to give with `--app`, and the `--set` that replaces it.

**What we set aside.** Marking the list as format 5 would stop 0.4.0's own backups to that folder after a rollback. Refusing to back up would leave a long roll with no backup.

**Cost.** An earlier release needs those options to restore such a backup.

**Tests.** `SettingsKeyTest`, and the check of this name, which restores with both releases.
