# `--keep` deleted the last backup that held the code

**Found by** an independent tester, as a lead.

**How it showed.** A backup holds no code if it can't tell which the nodes run. After as many of those as `--keep` allows, the place had nothing that could be restored without jars from elsewhere.

**Fix.** If none of the kept backups holds code, the latest that does stays too, with a warning. Folders and buckets share the rule.

**Set aside.** Not counting such backups. A cluster whose backups never hold code would then fill its disk.

**Cost.** One more backup, with whatever has been deleted since, until one holds code again or an operator deletes it.

**Test.** `BackupFolderTest.theLastBackupWithCodeStaysUntilALaterOneHasSome`.
