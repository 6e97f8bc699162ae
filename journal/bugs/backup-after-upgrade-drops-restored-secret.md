# The first backup after an upgrade dropped a secret that 0.2.0 had restored

**Found by** an independent tester, on real nodes. Purchases that clients repeated after a restore, an upgrade and a backup were charged twice.

**Cause.** Only this release's restore marks a secret as restored, and a backup replaces an unmarked one of format 2.

**Fix.** A new leader goes by the shard's `Restoration`, which 0.2.0 writes too, and marks the secret itself (`Nonces.catchUpWith`).
It does not if the secret has ended, since ids that were used with it may be gone.

**Cost.** A new leader reads that row once more.

**Test.** `NoncesTest.aBackupKeepsOne*`, which failed before.
