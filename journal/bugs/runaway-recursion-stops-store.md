# An endless recursion left the store's lock held

An independent tester (a model) found it on real processes. A query that followed a cycle of links got 500, as it should, and its node then saved no
more checkpoints.

**Cause.** The overflow came between taking the store's read lock and releasing it. The root is that of [the hidden
entries](stack-overflow-hides-others-entries.md).

**Fix.** The same probe of the stack, which a handler that runs beside the loop makes too before it hands the loop a read.

**Cost.** None beyond that.

**Test.** `BufferedTurnTest.aRecursionThatReadsAtEveryDepthOverflowsOutsideTheStore`.
