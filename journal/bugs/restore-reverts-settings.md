# A restore brought later data back with earlier settings

**Found by** an independent tester. After `[app]` and `retention` were changed by restarts in turn, the archive's latest second came back with the old values. The cluster paid a closed account, and `--same-course` was accepted.

**Cause.** Only a change of code took a backup, and the archive did not say which settings its nodes had.

**Fix.** Settings now go the way of code. A change takes a backup, each object of the archive has a hash of them, and a restore takes them from a backup that matches every leader's.
If none does, as in the middle of the change, it warns, and `--same-course` needs `--despite-changes`. Folding them into the build's hash was simpler, but nodes whose settings differ for good would then always have needed `--classpath`.

**Cost.** One backup for each change. Objects of 0.6.0 have no such hash, and get their backup's settings as before.

**Tests.** `ArchiveReadingTest#aSecondGetsTheSettingsThatItsLeadersHadOrNone`, and `checks/finds/restore-reverts-settings`.
