# An application that read its own data folder freed the folder's locks

**Found** by reading, when [the locks were added to the log](deleted-lock-loses-writes.md).

**Cause.** Java's file locks are POSIX record locks, which end when the process closes any descriptor of the file. After an embedding application had copied its folder, a second process could open it.

**Fix.** The file `lock` has an open file description lock, through JNA, since Java 21 has no call for one. Unlike `flock`, it also excludes the record lock that 0.2.0 takes, and the probes that look for one.
Where the kernel or JNA can't give one, the node warns and takes Java's lock as before, so that nothing which started before fails to.

**Cost.** Commands that lock a data folder now load JNA. The log's own files keep record locks, which matter only if `lock` is deleted as well.

**Test.** `NodeStorageTest.aSecondProcessIsKeptOutAfterTheFirstHasOpenedAndClosedItsOwnFiles`.
