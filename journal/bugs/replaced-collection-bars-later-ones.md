# A collection that was replaced by force barred every later one

**Found** as a lead from earlier testing. No release had this bug.

**Cause.** A build that adds a collection is refused while it lacks one in the history, since that may be a rename. `--force` left the old one there, so each later addition needed force too.

**Fix.** The history marks the collections that a forced build has replaced, until some build has them again.

**Rejected.** Dropping them from the history. A rollback would then look like a rename, and a collection that came back with other values would not be checked.

**Cost.** None. The mark is an ordinary value of the history, which 0.4.0 passes over.

**Tests.** `SchemaTest.oneThatWasReplacedByForceBarsNoLaterOne`, and its like in `UpgradeCheckTest`.
