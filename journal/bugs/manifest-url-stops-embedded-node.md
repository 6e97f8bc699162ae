# A jar's `Class-Path: file:conf/` stopped an embedded node

**Found by** an independent tester, on a real node, before any release had it.

**Cause.** An embedded node now [hashes its class path](embedded-deploy-in-recovery-charges-twice.md). The JVM reads that entry as a relative URL, but as a URI it names no path, and the exception was not caught.

**Fix.** It is read as relative. Any other entry that names no path makes the node count as a new build, like a file that can't be read.

**Test.** `CodeDigestTest.aJarCountsByItsContent*`.
