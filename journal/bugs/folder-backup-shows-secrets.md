# A backup in a folder showed the application's secrets

**Found by** an independent tester, though the manual had it as a caveat. A provider's secret under `[app]` stood in plain text in the backup's `.json` file.

**Cause.** The list of a backup holds every setting, and only a bucket is encrypted.

**Fix.** `SettingsKey` seals every value but a bare address, from format 5 on. The key is a file of the user who takes the backup. A restore that lacks it must be given each sealed setting, and then counts them as changed unless it has `--same-hosts`.

**What we set aside.**
- Encrypting the whole folder. A key that the tool makes by itself would then be the only way to the data, and is lost with the machine.
- Leaving the settings out. Every restore that follows 0.4.0's manual would stop working.
- A key in the cluster's folder, which is what a restore has usually lost.
- Telling secrets by their names, which is a guess.
- A hash of each value, to see whether `--app` repeats it. A short password could be guessed from that.

An independent tester saw that `--keep` would still prune behind a backup that had no usable key. It no longer does.

**Left.** [Earlier formats](old-format-backup-shows-secrets.md) needed a fix of their own. Lists that are already written are not changed.

**Test.** `SettingsKeyTest`, `BackupTest`, and the check.
