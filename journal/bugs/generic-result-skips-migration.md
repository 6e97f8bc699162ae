# A record inside a generic result skipped its migration

**Found by** an independent tester, on a real node. A saga's `Labelled<Price>` gave 25 euros as 25 cents. So did a repeated call's `Map<String, Object>`.

**Cause.** A type hash counts the migrations of only those records that the type names.

**Fix.** A result whose type has room for others is kept with a hash of all its build's migrations. Once those differ, it gets 410 if a part of it could be a migration's old record.

**Rejected.** Counting the value's classes in the type hash, which clients compare with their own.

**Cost.** About 20 bytes in such a saga's row. An unrelated part with an old record's fields gets the 410 too, as it does under a key from format 4.

**Test.** `KeptResultsTest.soDoesOneWhoseTypeLeavesTheRecordOpen`.
