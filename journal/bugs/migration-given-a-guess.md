# A migration got zero for a field that was added after an entry was stored

**Found** while writing [the second example](../second-example.md). States had been mended since, by giving their migrations an initial state. Collections' values had not.

**Cause.** Every record's old type was read by the rules for messages, which fill a missing field with zero or null. The migration's result was then stored for good.

**Fix.** For a collection's value, the old type is read by the rules for state: `@Added`, or the turn fails and names the field.

**Test.** `MigratedValuesTest.aMigrationIsNotGivenAGuessForAnEntrysAddedField`.
