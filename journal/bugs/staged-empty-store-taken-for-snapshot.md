# An empty store could be taken for a snapshot

**Found by** `FileFaultsTest`, in its first sweep through every file operation, after some 1,400 others had passed.

**Cause.** A new store was made in `scratch`, renamed to `SHARD.next`, and then switched into place. If the sync after the first rename failed, it stayed there. The next snapshot, or a split's copy, then failed to take that name,
and `RocksStore` read "something is staged" as "the rename worked". It installed the empty store and reported success. The new check of the position turned that into a report of damage.

**Fix.** An empty store goes straight to its place, so whatever is staged is the snapshot.

**Cost.** None.

**Test.** `FileFaultsTest.aStoreWhoseCreationFailedStillTakesASnapshot`.
