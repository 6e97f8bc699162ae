# `skald retry` dated a new action to an old backup

**Found by** an independent tester, on real nodes. On a cluster that had once been restored, a retried action was held for ever as too old to send.

**Cause.** Its place in a queue stood for when it began, and a retry puts it first. For the same reason, an action of the backup that fell due after the release was not doubted.

**Fix.** The guess is gone. The restore puts every stored call in doubt, and later calls are judged as they are created. That needs no new field.

**Cost.** A restore rewrites the calls that were not yet in doubt.

**Test.** `RestoreTest.anOperatorsRetry*` and `anUnsentActionOfTheBackup*`, which failed before.
