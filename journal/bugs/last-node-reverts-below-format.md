# The last node of a roll could be put back on a release that can't read the agreed format

**Found** by an independent tester, by reading. We did not reproduce it on real nodes: the node must report its build and then exit before it is ready.

**Cause.** When a node exits on the new code, `skald upgrade` [puts the old back if that reads all that the new stores](exited-node-reverts-over-migration.md). It compared values' types, and not formats. The last node's report is what moves the cluster to a new format, and 0.2.0 then refuses to start.

**Fix.** The last node keeps a build of a newer format, if it has written anything.

**Cost.** If that node exited before the format was agreed, going back takes an upgrade by hand.

**Test.** `StoredFormsTest.anOlderFormatIsNoWayBackOnceEveryNodeHasRunTheNewer` covers the comparison alone.
