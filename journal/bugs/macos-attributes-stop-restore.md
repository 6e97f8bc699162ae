# `restore` failed on a folder of backups that macOS had copied

**Found** by an independent tester. With a `backups/._NAME.json` beside a list, `restore` without `--backup` said that it was damaged. 0.2.0 restored.

**Cause.** Since [a renamed backup is placed by its time](restore-takes-renamed-backup-as-latest.md), every `.json` file is read to find the latest. macOS writes such a file for each one that it copies to a foreign file system or an archive.

**Fix.** Names that begin with `._` are not backups. Any other unreadable list still stops the choice, since it may be the latest.

**Test.** `BackupFolderTest.theAttributesThatMacOsKeepsBesideAListAreNoBackup`.
