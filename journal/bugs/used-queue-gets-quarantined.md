# A much-used queue stopped its shard for seconds

An independent tester (a model) found it on real processes. Taking one of ten entries, from a collection through which twelve million had passed, took
13 s and cost each node a thread.

**Cause.** RocksDB stepped over every tombstone in one call, on the loop. Only a leader's `EmptyRanges` avoided that, and it was cleared whole at
1,024 ranges. The time was charged to the handler.

**Fix.** Iterators pause after 256 tombstones, and a page ends after 64 such pauses. RocksDB reports a pause as `Incomplete`, which `Tombstones`
handles before anything can take it for damage. A turn that has found nothing for 250 ms is given up as busy: a client gets 429, and a step, an event
or a schedule waits. The leader goes on looking in the background, and remembers the gap. When there are too many gaps, it forgets those that have
grown least.

**Cost.** After a change of leader, such a queue is busy until its head has been found again. Other objects go on.

**Test.** `DeletedRowsTest` on a real store, `BufferedTurnTest.aPageThatFindsNothingForLongGivesWayAndTheShardLooksOnByItself` and
`RowsTest.aQueuesHeadIsRememberedHoweverManyOtherRangesAreScanned`.

**On the way.** Compacting the range was rejected: with universal compaction that rewrites the whole store, and a follower would never notice the
need. RocksDB tells where an iterator paused through a property that Java lacks. `key()` returns the same field, which is not documented, so
`DeletedRowsTest` pins it.
