# A kept result of unknown version skipped its migration

**Found by** us, as what [an earlier fix](repeat-gives-unmigrated-result.md) left. 25 euros were answered as 25 cents.

**Cause.** A result was given as written whenever nothing proved it outdated. Nothing can if a saga's undeclared result is from format 4, or its class has been renamed, or if a customized class has a hash that no known version has.

**Fix.** In those cases the answer is 410 if a migration's old type reads the result's JSON. Declaring the plan's `returning` settles a saga's. Hashes are also tried for each earlier version of a record inside the result.
A class that is already an old type when a saga returns it is stored with a mark, and a container of plain values with a name, so neither is in doubt.

**Rejected.** Migrating a result whose class is now a migration's old type: the plan may still return that class. Refusing every unknown hash: adding a field would then refuse a day's repeats.

**Cost.** An unrelated result with the fields of an old type gets 410 too, in those same cases.

**Still open.** An undeclared result from before format 4, or one of format 4 that was kept only as clients see it, is given as written.

**Tests.** `DoubtfulResultsTest` and `UndeclaredTypesTest`.
