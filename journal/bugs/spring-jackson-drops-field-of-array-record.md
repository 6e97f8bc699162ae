# On Spring Boot's Jackson, a rollback erased the added field of a record that is stored as an array

**Found by** an independent tester, on real nodes with Jackson 3.1.8. An older build handled an unrelated event, and `[1.5,2.5,7]` lost its last item. On Jackson 3.3 the turn waits.

**Cause.** Skald relied on Jackson to refuse extra items. In 3.1, the reader of a class with a creator skips them.

**Fix.** `ArrayRecords` counts the items, for a state or a collection's value that this release stored. It covers a shape that the holding field chooses too.

**Rejected.** Comparing lengths in `SwallowedFields`. It pairs a set's arrays by their place, so items of different classes that come in another order would block every write.

**Cost.** On 3.1 as on 3.3, removing such a record's last field now takes a migration.

**Test.** `ArrayRecordsTest`, which failed in the run on Jackson 3.1.
