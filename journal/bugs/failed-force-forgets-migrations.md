# After a failed `skald upgrade --force`, a plain upgrade accepted a build that lacked a migration

**Found** by an independent tester, whose forced rollback touched no node because one was down. A later rollback without `--force` succeeded, and every migrated object answered 500.

**Cause.** The directory replaced its history of stored forms as soon as a forced build was announced, and nothing put it back.

**Fix.** It is replaced when every node runs that build. Until then, each attempt is checked against all that the cluster has run.

**Test.** `MigratedValuesTest.aMigrationIsForgottenOnlyOnceAForcedBuildRunsEverywhere`.
