# The roll from 0.2.0 stalls "register if new, then charge"

**Found by** an independent tester. The registration was applied but in doubt as its shard passed to a new node. The retry skipped it, and its charge was refused as a new key. Any
deploy does the same, and so did any failover of a Spring Boot jar.

**Cause.** Only the build that sent a request may leave it out. 0.2.0 recorded no build, and a Spring Boot process counted as a build of its own.

**Fix, in part.** `CodeDigest` now counts the jars inside a jar, and accepts a loader that reads only from inside the class path's jars. Copies of a real Spring Boot jar got one digest,
with a space in the name too. A symbolic link did not at first, since the launcher uses the real path.

**What stays.** The stall across builds. "Look up, skip the saved request, post to another path under a new key" is also what a deploy does that renames a charge's key and path, which
charged twice. Nothing that 0.2.0 stored tells them apart. Leaving Skald's classes out of the digest would not help, since the old record has no digest at all. The manual now gives the way out
for each case, and the changelog has an upgrade step.

**Test.** `CodeDigestTest.aJarInsideAJarCounts` and `aLoaderOfWhatIsInsideAJar*`. `RepeatedCallsTest.onlyTheBuildThatSentARequestMayLeaveItOut` shows the stall.
