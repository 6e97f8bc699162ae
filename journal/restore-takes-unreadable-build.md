# `skald restore --classpath` took any build

**Found** by us, by reading. A build that lacked a migration was installed with no word, and its objects then answered 500.

**Cause.** The checks were the directory's, and no directory runs during a restore.

**Fix.** The command runs the main class for its manifest, and compares that with the history in the directory's restored store. `--force` skips the comparison.
An independent tester then saw that a build with 0.2.0's jars was taken for a backup of format 3. That is refused, even with `--force`.

**What is left.** It does not count stored work that needs a handler or a plan which the build lacks. That work waits and is listed.

**Test.** `FoldersTest.aRestoreRefusesCodeThatLacksAMigrationUnlessItIsForced`.
