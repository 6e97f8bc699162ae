# Every starting node logged that the cluster now writes the newest format

**Found by** an independent tester, on a node that started beside 0.2.0 nodes. Operators take that line for the end of the way back.

**Cause.** The warm-up runs a directory of its own, for a cluster of one node, which agreed with itself at once. The real cluster's format was not touched.

**Fix.** The warm-up's directory begins at the newest format, so it has no change to announce. It costs nothing.

**Test.** `WarmUpLogTest`.
