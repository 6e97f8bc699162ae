# A record in a `Map.Entry` skipped its migration

**Found by** us, as what [an earlier fix](generic-result-skips-migration.md) left. A saga's result gave 5 euros as 5 cents.

**Cause.** Only the application's classes were kept with an undeclared result, and an entry's were not looked for.

**Fix.** An entry counts as a type with room for any record. The result gets 410 if a part of it could be a later migration's old record.

**Cost.** About 40 bytes in such a saga's row.

**Still open.** A result from before format 4 has no hash, so one that has had its migration looks like one that has not.

**Test.** `KeptResultsTest.soDoesAnEntryOfAMap`.
