# With three or more loops, every backup failed once a shard's slot reached their number

**Found by** an independent tester. On four cores with 12 shards, or after one split, `skald backup` always ended with "This node does not have cut". Release 0.2.0 has it too.

**Cause.** From three loops up, a node has further loops that only serve clients. Shards are dealt among the others, but `CutReader` did its own arithmetic over all of them, and asked the wrong loop.
No test met it, since the simulation had no such loops and the tests on real processes use one or two.

**Fix.** `Host.loopOf` is the one place that maps a slot to a loop, and `CutReader` is given the lookup. The four other copies, all in `Host`, were right.

**Cost.** None.

**Test.** `ClientLoopsTest`, which failed before. A simulated node can now have loops for clients.
