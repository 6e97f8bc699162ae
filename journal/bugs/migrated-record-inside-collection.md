# A migrated record inside a collection's value was noticed only after the upgrade

**Found** by an independent tester. Every saga was undone, and the rollback was refused for lacking the migration.

**Cause.** Collections are not declared, so their types were checked in the first turn that used them, and the exception counted as the handler's own.

**Fix.** At start-up, the catalog checks the type argument of each `Keyed` constant in a state's class, its messages and the classes around it. That needs no class to be initialized. Classes beside it are left alone, since a test may keep
several builds in one file. A collection that is first met in a turn makes the work wait, and never refuses a step. Making users declare collections would have broken every application.

**Test.** `MigratedValuesTest`: `aMigratedRecordIsFoundAtStartUpBehindSubtypesClassesAndCollections` and `aStepWaitsIfItsCollectionIsFirstSeenToHoldAMigratedRecordInATurn`.
