# Backups held a build that no node had ever run

**Found by** an independent tester. The command given to `skald upgrade` failed on the first node, and the deploy was given up. A later backup restored onto that build, whose migration turned 199 cents into 100.

**Cause.** A backup saved the newest code that `cluster.json` named, and the file names a build before any node has it. [The earlier fix](backup-saves-build-on-trial.md) covered only the time while the upgrade runs.

**Fix.** The nodes are asked. Each reports a hash of the files that it started on, and `RunningCode` looks for those among the folder's installations. For a node that is down, or has no such hash, it goes by the manifest's digest, if exactly one named build has it.
If any build is not found, the backup holds no code and says so, and `restore` asks for it. Refusing the backup would have risked the data for the sake of jars that exist elsewhere.

Comparing manifests alone was the first idea, but a change to a handler's body leaves the manifest as it was.

The same mistake was in two more places. A backup to a bucket read the node's jars from its disk, where they may have been replaced since its start. A stopped copy has no node to ask, so one with a half-done deploy now needs `--classpath`.

**Cost.** A cluster whose nodes don't run the files in `lib` gets backups without code, where it used to get the wrong code.

**Test.** `BackupSourcesTest.aBuildWhoseDeployWasGivenUpIsNeitherSavedNorResumed`.
