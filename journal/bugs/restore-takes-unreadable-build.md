# `skald restore --classpath` took any build

**Found** by us, by reading. A build that lacked a migration was installed with no word, and its objects then answered 500.

**Cause.** The checks were the directory's, and no directory runs during a restore.

**Fix.** The command runs the main class for its manifest, and compares that with the history in the directory's restored store. `--force` skips the comparison.
An independent tester then saw that a build with 0.2.0's jars was taken for a backup of format 3. That is refused, even with `--force`.

**Later.** It also took code that lacked a running saga's plan, because only a leader could count what stored work needs. That count reads nothing but rows, so it now takes any `Rows`, and the
restore runs it on one replica of each shard. It hides what a split has given away, as a leader does. With `--classpath`, a restore thus reads all pending work once more, which was not measured.

**Later still.** Messages in outboxes were left out, in the belief that reading them takes a leader's channels. Only knowing which are confirmed does, so the restore now counts every stored one.
A message that has been handled is thus counted while its receipt, or that of another message of its batch, is still to come.

**Test.** `FoldersTest.aRestoreRefusesCodeThatLacksAMigrationUnlessItIsForced` and `aRestoreRefusesCodeThatLacksARunningSagasPlan`, and `RestoreTest.aRestoreNoticesThatABuildLacksTheHandlerOfAMessageInAnOutbox`.
