# One page of a listing deposed leader after leader

An independent tester (a model) found it on real processes. Listing the keys of 1,000 objects of 800 KB cost 15 terms, and the page mostly never came.

**Cause.** A scan limited the keys that it returned, and not what it read to find them.

**Fix.** `Rows.page` ends after 4,096 stored rows, 4 MiB or some 16,000 tombstones, and says where to go on. Listings, the count of running sagas, the
list of stalled work, an upgrade's needs, deletions, sweeps and timers all use it. Fetching values lazily was rejected, since RocksDB reads their
blocks anyway.

**Cost.** A listing over large objects has many short or empty pages.

**Test.** `BoundedWorkTest.aListingOfLargeRowsReadsAFewMegabytesForEachPageAndMissesNone`.
