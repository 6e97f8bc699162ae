# `skald upgrade` refused a rename with `@Named` if the class had a migration

**Found** by an independent tester.

**Cause.** Manifests counted migrations under Java's names.

**Fix.** They still do, because clusters' histories and 0.2.0's directory have those names. Each now comes with the record's stored name, and a record whose Java name is gone is looked for under that. `@Named` works on any migrated record.

**Test.** `SchemaTest.aMigratedRecordMayBeRenamedIfItKeepsItsStoredName`.
