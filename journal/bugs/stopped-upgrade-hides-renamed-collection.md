# The upgrade of a stopped cluster takes a renamed collection, which then reads as empty

**Found by** an independent tester (a model), from an earlier tester's lead.

**Harm.** Queries and handlers see none of the stored entries, and act on that. Nothing is listed, and `skald status` is healthy. Going back to the old build shows the old entries again, and hides those written meanwhile.

**Promise.** `docs/upgrades.md` says that the command refuses a build which "both adds and removes fields or collections of one type". The changelog says that it "compares the builds of a stopped cluster too". The manual does warn that it can check very little there, but it has both schemas.

**Trigger.** `skald down`, `skald upgrade` with a build whose `Keyed` has another name, and `skald up`. The manual advises those steps when a node does not start.

**Seen** in 2 runs of 2. A running cluster refuses the same build. The check is `checks/finds/stopped-upgrade-hides-renamed-collection`.

**Cause** (read). `BuildComparison.compare` asks only `gainingInputIn` and `gainingResultIn`, and never `Schema.unreadableBy`. A node that starts adds its schema to all that has been written (`Builds.record`), and does not compare them.

**Siblings.** A renamed field passes too, but its objects then fail and are listed, and a rollback mends them (one run). A node that is restarted on such a build with no `upgrade` at all should read the collection as empty as well (read).

**Fix.** `BuildComparison` now makes the running cluster's comparison with the last build's schema (`Schema.unreadableByNext`). It can't tell a rollback from a removal, so it lets an optional field of stored work go, which at worst waits and is listed.

**Not covered.** The record of all builds is in the directory's store, which the command does not open. A node that is restarted on a build with no `upgrade` is not checked.

**Test.** `SchemaTest.theLastBuildAloneShowsARenameButBarsNoRollback`, and the check.
