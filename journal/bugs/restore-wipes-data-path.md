# `skald restore --set data=FOLDER` deleted all that was in FOLDER

**Found by** an independent tester, whose folder held the backups. With `--containers` it also deleted a running node's data.

**Cause.** `restore` had `init`'s code format the data folder, and then deleted the whole folder to be rid of that.

**Fix.** It skips that formatting, and so has nothing to delete. It takes the folder's lock, refuses one that holds a node's data, and refuses settings that give two nodes one folder. After a failure it deletes only the names that a node uses.
A node also empties `scratch` at each start, so a new folder is now refused if that name, or `map`, `reserve` or `erasure`, is somebody else's.

**Cost.** None.

**Test.** `FoldersTest.aBackupMendsTheFilesThatItSharesAndARestoreDeletesNoneOfThem`.
