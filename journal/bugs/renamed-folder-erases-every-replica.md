# Renaming a running cluster's folder, and renaming it back, erased every replica

**Found by** an independent tester, who moved the folder of three running nodes away for ten seconds. No wallet could be read afterwards, and no store was left, not even one set aside.

**Cause.** Two faults, both from [the fix for a disk that is lost under a running node](disk-lost-while-running-resets-objects.md). A missing file counted as proof of damage, though here the whole path was missing, and on every node at once.
So each replica was discarded, and found nothing to set aside. When the path came back, making the new, empty store deleted what was in its place.

**Fix.** A node keeps its `identity.properties` open, and believes in damage only while the path still leads to that file. Otherwise it waits, as for any failing disk. An empty store now replaces only another empty one:
anything else that has turned up is set aside. And since RocksDB writes and deletes by path, a node halts within 200 ms of another data folder taking its path, as when a backup is restored there.

**Cost.** Five `stat` calls a second. A node whose whole folder has been emptied no longer discards its replicas. It could not rebuild them before a restart anyway, since its log is gone too.

**Tests.** `MovedFolderTest`, whose three cases fail without the fix.

**What we rejected.** Halting whenever the folder is missing is simpler, but would end the JVM of any test that deletes its temporary folder before it closes an embedded node.
The folder's own inode number is no good as its identity, since an overlay file system may change that of a directory, and `lock` is a file that people delete.
