**Harm** Wrong answer. An ended saga's 25 euros are given as 25 cents, with 200.

**Promise** upgrades.md: a result that can't be migrated, "as when the record lies inside another", gets 410. "A result of unknown version gets that 410 too, if a migration's old type reads it."

**Trigger** A saga with no `returning` ended on 0.4.0, and a later build has a migration. Either the migrated record lies inside the result, beside another field, or its class has a Jackson annotation that the old type lacks.

**Seen** By an independent tester, in every run. The control passes. 0.4.0 migrates no kept result, so this is what the fix left.

**Cause** `KeptResults.fitsOldType` asks `Resemblance.isAll`, which any other field defeats. It also needs the result's hash to be exactly the old type's, and gives the result as written if it is not. A repeated call's result with such a hash does get 410.
