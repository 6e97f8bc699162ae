# A failed upgrade left its copy of the code

**Found by** an independent tester, by reading. Each `upgrade` that failed or was refused left a `lib/N`, even a half-written one that had filled the disk which the nodes use too.

**Cause.** Nothing deleted it.

**Fix.** An installation that fails deletes its own folder. A later failure deletes it unless `cluster.json`, read again, names it: that file names new code before any node runs it, and for as long as a node keeps it.
A command that is killed still leaves the folder, which the manual says may be deleted.

**Tests.** `FailedCommandsTest.anUpgradeThatNoNodeHasKeptLeavesNoCode`. `FoldersTest.aNodeThatMayHaveMigratedValuesKeepsTheNewCodeThoughItExits` starts a node on code that a failed upgrade had to leave.
