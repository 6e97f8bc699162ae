# A call under a new key escaped a restore's doubt

**Found by** an independent tester, on real nodes. A call that an operator had had repeated before the backup was sent after its key had been forgotten, and charged twice.

**Cause.** `Calls.doubtedIfRestored` exempted every call with a new key, and meant only those given one since the restore.

**Fix.** The restore itself puts every stored call in doubt, and only a later resolution clears that.

**Cost.** None.

**Test.** `RestoreTest.soIsOneThatAnOperator*`, which failed before.
