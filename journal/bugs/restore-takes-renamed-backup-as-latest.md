# `restore` took a renamed backup for the latest

**Found** by an independent tester, on cd457273. The manual offers renaming a backup to spare it from `--keep`. After `mv` to `before-upgrade.json`, a plain `restore` gave a balance of 100 for 400, and exited with 0.

**Cause.** The latest was the last name in order, and letters sort after digits. When renamed backups were first allowed for, naming and pruning were mended, but choosing was not. An earlier tester had it as a lead.

**Fix.** `BackupFolder.latest` compares the last of Skald's own names with each renamed backup, by the times of their cuts. If one of those can't be read, the command asks for `--backup`.

**Test.** `BackupFolderTest.aBackupThatWasRenamedIsTheLatestOnlyIfItWasTakenLast`.

**On the way.** Leaving renamed backups out would have been shorter, and wrong for the usual case: take a backup, rename it, upgrade, and restore.
