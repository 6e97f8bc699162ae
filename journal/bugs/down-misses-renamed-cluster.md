# `skald down` reported success, and left a renamed cluster's nodes running

**Found by** an independent tester, who moved a cluster's folder aside before a restore and then ran `down` on it. The old nodes went on, and wrote into the restored cluster's folders.

**Cause.** A process was recognised by a mark that holds a hash of the folder's path, so that a copy can't stop the original's nodes. A rename looked like a copy.

**Fix.** The recorded process also counts if `up` started it and its working folder is this node's very folder. The kernel keeps that through a rename, and a copy is another folder.
Nothing new is stored, so it holds for nodes that 0.2.0 started. Hashing the folder's inode into the mark would have lost those.

**What remains.** A move to another file system is a copy and a deletion, and its processes are not found.

**Test.** `FoldersTest.downStopsTheNodesOfAFolderThatHasBeenRenamedButNotThoseOfItsOriginal`.
