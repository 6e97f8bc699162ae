# A purged saga left every index

**Found by** an independent tester. Each purge lowered the count of completed sales, while a scan still listed the sale.

**Cause.** A purge took back all the saga's entries, though only those of indexes on its input hold anything that it erases.

**Fix.** A purged saga is filed like one whose input is not needed. It leaves the indexes that read its input, and stays in the others until it expires. The manual says so.

**Left.** A saga that an earlier release purged stays out until it expires, or its index is filled again.

**A check that changed.** `expiry-meets-index-and-feed` required the old behaviour of an index by status. It now requires the purged saga to be listed, and to go when it expires.

**Test.** `RetentionChangeTest.aPurgedSagaLeavesOnlyTheIndexesOfItsInput`.
