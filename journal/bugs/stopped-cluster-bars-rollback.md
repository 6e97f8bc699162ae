# A stopped cluster can't go back from a build that it never ran

**Found by** an independent tester (a model). It is a regression from the fix of [stopped-upgrade-hides-renamed-collection](stopped-upgrade-hides-renamed-collection.md).

**Harm.** The only build that has ever run is refused: "It changes the state of wallet at /tier/GOLD without a migration". The cluster is down meanwhile. `--force` is the way out that the message gives, and that checks nothing.

**Promise.** `docs/upgrades.md`: "To roll back, give it the older build", and the command "compares the build with every build that the cluster has run".

**Trigger.** `skald down`, `skald upgrade` with a build that adds an enum's constant, and `skald upgrade` with the earlier build. No node starts between them.

**Seen** in 2 runs of 2. 0.6.0 takes the rollback (one run). The check is `checks/finds/stopped-cluster-bars-rollback`.

**Cause** (read). `BuildComparison.check` compares with the build that was last installed, and takes all its shapes as written.

**Siblings** (read). So does any build that adds a migration, a nested field or a wider type, and then fails to start for another reason. The same cause lets harm through: one build drops a collection, the next adds it under another name, and neither is compared with the build that stored the entries.

**Fix.** The comparison is with the build that last ran (`LastRun`). Code that is installed during a stop gets a note, `lib/N/last-run.json`, with that build's number and a stamp of each node's data folder. The note holds while no stamp has changed, and the next installation inherits it. So builds that never ran neither bar a rollback nor hide a rename. A stamp sums the files' times, since the newest time may stay the same after a clock goes back. It costs up to three walks of the data folders in a stopped upgrade.

**Not covered.** A build that wrote anything to a data folder counts as run, even if its node never became ready. If the note or the earlier code is lost, or a copy of the folders has changed their times, the comparison is with the installed build, as before.

**Tests.** `LastRunTest`, and the check.
