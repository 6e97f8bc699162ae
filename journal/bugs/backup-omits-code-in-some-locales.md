# In a locale with other digits, backups held no code

**Found by** an independent tester, who ran `skald init` in `fa_IR`. Every backup lacked the application, and the restored cluster ran the example on its data.

**Cause.** The installed entries are numbered, and the number was formatted in the user's locale. The backup looked for ASCII digits, found no entry, and took the cluster for the example.

**Fix.** The number is written in the root locale, and any decimal digits are recognised, so that existing clusters are backed up whole too. Their earlier backups need `restore --classpath` and `--main`.

**Cost.** None.

**Test.** `LibrariesTest`.
