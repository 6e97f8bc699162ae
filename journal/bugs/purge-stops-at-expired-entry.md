# A purge missed the entries from before the retention was lowered

**Found by** an independent tester, who lowered `retention` while a checkout ran. Its input outlived the purge.

**Cause.** A journal is a chain from its newest entry. Once an entry with the short retention had expired, nothing led to the older ones, which had the long one.

**Fix.** The first entry with a shorter retention queues the older ones to be blanked when it expires. Nobody can read them from then on, since readers follow the same chain.
A purge before that time still reaches them. Keeping a head for each retention in the saga's row would have needed a new field, and would have left the entries of a saga
that expires before it is purged.

**Cost.** One row, and one rewrite of each older entry's block, for each saga that runs across such a change.

**Test.** `PurgeTest.itReachesEntriesFromBeforeTheRetentionWasLowered`.
