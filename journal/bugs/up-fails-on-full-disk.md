# `skald up` could not start a node on a full disk

**Found** by an independent tester, on cd457273. The node's own command started and served reads, but `up` said "No space left on device".

**Cause.** `up` always wrote `cluster.json` anew, and made new files for each process's id and mark. It wrote those after the start, so with one free block it could leave a node that `down` could not find.

**Fix.** `cluster.json` is written only if the folder has moved. The other two files are overwritten in place, and `down` renames the id's file and does not delete it. Both are written once before
the process starts, and a process whose id can't be recorded is killed.

**Test.** `FoldersTest.startingAgainMakesNoNewFileOutsideTheNodes`. It checks that the files stay the same files, since a really full disk needs a mount. The find's script uses one.

A file system that copies on write may still refuse, and so will the first `up` after a `down` by 0.2.0, which deleted the files. Either gives the same message as before.
