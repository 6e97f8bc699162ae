# A bucket's backup took half a deploy for a whole one

**Found by** an independent tester. A build that changed only a `callName()` had reached two of three nodes. The backup saved it as the only code, and its restore charged 6 of 12 bills twice.

**Cause.** `Coordinator` told a deploy by the nodes' manifests, which leave out methods' bodies. Only a folder's backup compared files.

**Fix.** It asks every node for the hash of its files. If those differ, the backup holds no code, and says so. A shard's leader must answer. A node of 0.4.0 gives no hash, so it counts as another build.

**Cost.** One question to each node for each backup.

**Test.** The check of this name.
