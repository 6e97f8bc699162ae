# After a restore with newer code, `upgrade` refused sound builds

**Found by** an independent tester. Our check of handlers' kinds made it.

**Cause.** The cluster forgets a handler's former kind or result only when an announced upgrade ends. A restore, or an upgrade of a stopped cluster, left it in the history, so each later build seemed to drop it.

**Fix.** A build is not checked against a form that no running build can meet either. That covers every way in which a build can arrive unannounced, and histories that are already stale.

Our first rule passed over only what the new build had unchanged. Another independent tester then added an optional field, and was refused (`stale-result-bars-added-field`).

**Test.** `UpgradeCheckTest.aKindThatTheRunningBuildHasDroppedBarsNoLaterBuild`.
