# A kept result's migration lost a hidden field

**Found by** an independent tester, on a real node. A repeat said that 25 was paid, where 20 was. No release had it.

**Cause.** Only the clients' JSON of a call's result is kept. It was read as a client reads it, so the migration took a hidden field's null for its value.

**Fix.** A result whose old type hides any field is not migrated, and gets 410.

**Cost.** That holds even if the migration does not use the field.

**Test.** `DoubtfulResultsTest.noMigrationIsGivenAResultWithoutItsHiddenField`.
