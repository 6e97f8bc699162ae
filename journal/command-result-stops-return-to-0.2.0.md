# 0.2.0 can't read a command's result that a newer node stored during the roll

**Still open.**

**Found** by an independent tester, who upgraded two nodes of three, started sagas and went back. Five of 24 waited, and were listed, until Skald was upgraded again.

**Cause.** A command's result that has a migration is [now stored with its version](command-result-not-migrated.md), whatever the agreed format. 0.2.0 reads such a result with no migrations, and so refuses any version.

**Considered, not built.** Without the version, a result that fits both the old and the new type would hold up its saga for good after the roll, which is the commoner path. A version in the trailing white space, which
0.2.0 passes over, would serve both.

**Test.** `MigrationsTest.aCommandsResultThatHasAMigrationCanBeReadByTheLastRelease` is expected to fail.
