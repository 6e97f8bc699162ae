# A stopped cluster can't go back from a build that it never ran

**Found by** an independent tester (a model). It is a regression from the fix of [stopped-upgrade-hides-renamed-collection](stopped-upgrade-hides-renamed-collection.md).

**Harm.** The only build that has ever run is refused: "It changes the state of wallet at /tier/GOLD without a migration". The cluster is down meanwhile. `--force` is the way out that the message gives, and that checks nothing.

**Promise.** `docs/upgrades.md`: "To roll back, give it the older build", and the command "compares the build with every build that the cluster has run".

**Trigger.** `skald down`, `skald upgrade` with a build that adds an enum's constant, and `skald upgrade` with the earlier build. No node starts between them.

**Seen** in 2 runs of 2. 0.6.0 takes the rollback (one run). The check is `checks/finds/stopped-cluster-bars-rollback`.

**Cause** (read). `BuildComparison.check` compares with the build that was last installed, and takes all its shapes as written.

**Siblings** (read). So does any build that adds a migration, a nested field or a wider type, and then fails to start for another reason. The same cause lets harm through: one build drops a collection, the next adds it under another name, and neither is compared with the build that stored the entries.

**Open.**
