# One handler's stack overflow hid other objects' entries

An independent tester (a model) found it on real processes. After a recursion had overflowed inside `page`, another object's acknowledged entries were
missing from its pages.

**Cause.** A read ran on whatever stack the handler had left, and it changes the shard's indexes in several steps. The error struck between two of
them, and was taken for the handler's own.

**Fix.** `SpareStack` descends through some tens of kilobytes before each read, so the overflow comes outside the runtime. If any error still strikes
inside, the node halts rather than answer from a broken index. Halting for every error, with no such probe, would have let one recursive event halt
each leader.

**Cost.** Each read from a handler makes 512 small calls first. We did not measure that.

**Test.** `BufferedTurnTest.aRecursionThatReadsAtEveryDepthOverflowsOutsideTheStore`.
