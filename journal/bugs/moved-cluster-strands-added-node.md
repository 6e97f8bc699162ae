# In a copy of a cluster, an added node used the original's token file

**Found by** an independent tester who had been asked to break [the fix for added nodes' tokens](added-node-keeps-revoked-token.md), which caused it. A revocation in the copy changed the original's file.

**Cause.** That fix wrote every shared file's path as an absolute one, also for a file inside the cluster's folder.

**Fix.** Such a path is relative to the new node's folder.

**Test.** `TokenCommandsTest.aNewNodeThatSharesAFileOfTheClustersFolderMovesWithIt`.
