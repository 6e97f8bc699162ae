# A migration was skipped for a record stored under an interface

**Found** by an independent tester. A voucher of 2,500 cents read as 25.

**Cause.** The search for migrated records inside other values knew containers, records and sealed types, but not `@JsonSubTypes`, classes' fields or maps' keys.

**Fix.** The search follows those. It can never be complete, since a tag may name any class, so each value that is read or written is looked through as well, and work that meets a migrated record inside one waits.

**Cost.** That walk, in applications that have migrations of records.

**Test.** `MigratedValuesTest.aMigratedRecordIsFoundAtStartUpBehindSubtypesClassesAndCollections`, and `MigrationsTest.aMigratedRecordUnderAnotherTypeIsNeitherReadNorWritten`.
