# The JVM's compiler crashed in a test

**Found** once in about ten runs of the whole suite. Temurin 25.0.3 ended with SIGSEGV in `PhiNode::Ideal`, while C2 compiled `Shard.endRound` for `OutOfMemoryTest`, with calls inlined eleven deep.

**Cause.** A bug in the JVM, which we have not reproduced. Nodes limit inlining to nine levels and to smaller methods, and tests did not. No node has been seen to crash.

**Change.** Tests now run with a node's limits. That changes what C2 is given, but does not prove that the crash is gone.
