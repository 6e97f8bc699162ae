# A saga timed out while an outdated node could not read its call

**Found by** an independent tester, by reading, as a sibling of [a slow roll's time-outs](migration-times-out-waiting-sagas.md). An upgraded leader stored a migrated action and died. The outdated one that followed could not read it, and undid the saga at its deadline.

**Cause.** Steps to objects and plans began the deadline anew while they waited for a build, but calls did not.

**Fix.** A call that fails for want of a build follows the same rule.

**Test.** `OutdatedCallTest`, which was an expected failure.
