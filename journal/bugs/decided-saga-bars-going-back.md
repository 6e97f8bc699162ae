# A decided saga barred the way back to 0.4.0

**Found by** an independent tester. It was a regression, and was never released.

**How it showed.** With one node of three upgraded, 0.4.0's `skald upgrade` refused the very build that had begun the running sagas: it lacked "no result from handler parcel.ship".

**Cause.** Two fixes had added names to `/v1/admin/needs` that no manifest lists. 0.4.0 takes any such name for missing code.

**Fix.** Those names have a list of their own, `conditions`, which 0.4.0 does not read. So the answer depends on neither the format nor the asker.

**Cost.** 0.4.0's command checks only what it always did.

**Tests.** `decided-saga-bars-going-back`, and `UpgradeCheckTest.theNeedsThatEarlierReleasesReadNameOnlyParts`.
