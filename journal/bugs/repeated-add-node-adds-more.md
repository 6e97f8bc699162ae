# A repeated `add-node` added a second node

**Found by** an independent tester, who pressed Ctrl-C while the command waited for its node, and repeated it as the manual says.

**How it showed.** The cluster listed two new nodes, of which the first never ran.

**Cause.** The command inferred an earlier run from a node that was listed but had no folder. That covers one moment. After it, a repeat looks just like a wish for one more node, as after `--no-start`.

**Fix.** A run declares itself: it leaves its options and its first node's id in `adding.json`, and deletes that when it ends well. A run with the same options finishes those nodes, says so, and adds only what `--count` still lacks. One with other options warns of them. It costs one small file.

**Test.** `GrowingTest.aRepeatFinishesTheNodeThatAnUnfinishedRunAdded`.
