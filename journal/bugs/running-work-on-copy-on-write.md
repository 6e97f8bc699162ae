# The mapped page of running work could fault in every turn

**Found by** an independent tester, by reading. It was not reproduced, for lack of such a file system.

**Cause.** On a copy-on-write file system, the first store to a mapped page after each write-back needs new room. If there is none, the kernel raises SIGBUS, and the JVM throws `InternalError` at some later point of that thread,
which may be in a handler or in the runtime. Writing the page once beforehand helps only where files are overwritten in place.

**Fix.** On btrfs, ZFS, bcachefs, F2FS and NILFS the page is plain memory, as it already was when the file could not be written. The node logs that.

**Cost.** Such a node does not recognise [work that ends its process](handler-ends-process.md), as none did in 0.2.0. An overlay on top of such a file system is not seen through.

**Rejected.** Catching the error: it is not thrown at the store. A system call for each note: two in every turn. A file in `/dev/shm`: it would outlive its data folder, in a place that all users share.

**Test.** `RunningWorkFileTest`, which checks only the choice.
