# A watch did not say that turns had been lost

**Found by** an independent tester (a model), in one run on real nodes.

**How it showed.** A watcher had seen turn 619, which `assume-lost` then undid. When the object had reached turn 620 again, the watcher was given that with no `skipped`, though it had missed 490 values.

**Cause.** A version names its place by the turn's number and the last restore. Giving up a node also lets a number come again.

**Fix.** The place includes the shard's era, which rises when it elects a leader that may have lost commits. A shard that kept its leader keeps its versions.

**Cost.** Each watcher of such a shard gets `skipped` once, even if its own object lost nothing. In a cluster that has ever given up a node, a watcher may get it too when its shard passes between 0.6.0 and this release.

**Test.** `WatchTest.aWatcherWhoSawATurnThatWasLostIsToldThatItMissedItsReplacement`.
