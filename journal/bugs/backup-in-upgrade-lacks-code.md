# A backup during the upgrade from 0.4.0 held no code

**Found by** an independent tester. With one node restarted, `skald backup` warned that the code was not in `lib`, though it was, and `restore` needed `--classpath`.

**Cause.** A node of 0.4.0 reports only its manifest's digest. That was compared with the builds that `cluster.json` names, which already had the new release of Skald.

**Fix.** If no named build fits, `RunningCode` asks the earlier installations, each with its own Skald. The digest is taken of the manifest as that release writes it. Of several that fit, it takes only files that another node reports, and otherwise warns as before.

**Cost.** Such a backup starts a short JVM for each earlier installation, for each node that has yet to be upgraded.

**Test.** `RunningCodeTest.aNodeThatAwaitsItsUpgradeRunsTheOnlyEarlierBuildWithItsManifest`.
