# A late handler in the first shard put off every rebuild

**Found by** an independent tester. Abandoning a turn makes the shard's leader afresh, and the directory with it, which then counted a dead node's silence from zero.

The cause, the fix and the test are those of [rebuild-starts-its-wait-again](rebuild-starts-its-wait-again.md).
