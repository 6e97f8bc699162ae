# Keys and sagas were never forgotten after 0.2.0 had released a restore

**Found by** an independent tester, on real nodes. This release's command restored an application that holds 0.2.0, which was then released and upgraded.

**Cause.** The restore marked the secret as held, and 0.2.0's release left the mark. Every id is kept while it stands.

**Fix.** A new leader that finds the mark with no hold in force ends it a retention after the release (`Nonces.catchUpWith`).

**Cost.** None.

**Test.** `NoncesTest.oneEndsThough*`, which failed before.
