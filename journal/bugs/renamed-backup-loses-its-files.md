# A backup that was renamed without `.json` lost its files

**Found** by an independent tester. The manual says that `--keep` spares a renamed backup. One was renamed to `before-sale`, and the next backup deleted its files.

**Cause.** Only names that end in `.json` were read to learn which files are needed.

**Fix.** Any other file in `backups/` also keeps the files that its text names, as a damaged list does. The draft of a list, which a crash can leave, does not.

**Cost.** Up to 32 MiB of each stray file is read. One that can't be read stops pruning, as an unreadable list does.

**Test.** `BackupFolderTest.aListThatHasLostItsExtensionKeepsItsFiles`.
