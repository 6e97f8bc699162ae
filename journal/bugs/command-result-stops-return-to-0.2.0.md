# 0.2.0 can't read a command's result that a newer node stored during the roll

**Found** by an independent tester, who upgraded two nodes of three, started sagas and went back. Five of 24 waited, and were listed, until Skald was upgraded again.

**Cause.** A command's result that has a migration is [now stored with its version](command-result-not-migrated.md), whatever the agreed format. 0.2.0 reads such a result with no migrations, and so refuses any version.

**Fix.** The version is now the number of spaces in the result's seal, which 0.2.0 passes over. Leaving it out until format 3 would have held up, for good, any saga whose result fits both the old and the new type.

The tag had one merit: a node of 0.2.0 whose build lacked the migration waited, where it would now take the new form for the old. So `skald upgrade` refuses a build that brings the new release and such a migration at once.
`SchemaTest.aNewMigrationOfACommandsResultIsKnownAsSuch` tests that comparison.

**Test.** `MigrationsTest.aCommandsResultThatHasAMigrationCanBeReadByTheLastRelease`.
