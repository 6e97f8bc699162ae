# A second restore forgot the doubt of the first

**Found by** an independent tester, on real nodes. A saga that waited through two restores sent its charge after the key had been forgotten.

**Cause.** `Restoration.begin` replaced the first backup's time once calls had been released.

**Fix.** The row also keeps the first backup's time and the release before this one, and dates work from before that release to the first backup.

**Cost.** After three restores, work from between the first two is dated earlier than it need be, and may be held for an operator.

**Test.** `RestoreTest.aSecondRestore*`, which failed before.
