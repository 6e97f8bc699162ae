# A migration ran at every read if the record's JSON was not an object

**Found** by an independent tester. A balance of 400 cents read as 201,010,000.

**Cause.** The version is a field, so `Migrations.tagged` silently left it off a number, and a value with no version is in the oldest form.

**Fix.** The application does not start if a migrated record is written as a single value or an array. A serializer of its own shows that only in a value, and then the work waits. The old type may have any form.
Wrapping the value would have kept the application running, but over values that 0.2.0 had already multiplied, with nobody told.

**Test.** `MigratedValuesTest.aRecordWithNoRoomForItsVersionIsRefusedAtStartUp`, `MigrationsTest.aRecordThatCannotCarryItsVersionIsNotStored`, and `StoredValuesPropertyTest.aMigrationRunsExactlyOnceAndBarsTheOlderBuild`.
