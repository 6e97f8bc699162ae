# `skald upgrade` took a build that could not read a command's result in a running saga

**Found** by us, by reading. A field of a command's result was renamed with no migration. The sagas that held such a result waited, and were listed.

**Cause.** Commands' results were not compared, since most go only to clients, and a plan does not declare which commands it sends.

**Fix.** A manifest has their shapes, under keys that the comparison with the cluster's history passes over. The directory compares them with the running builds', and treats a command whose result
the next build could not read as a handler that is leaving. Only sagas store work for a command, so the existing count finds just those that hold its result or wait for it, and the existing hold keeps
other sagas from sending it during the roll. Clients are not affected.

**Rejected.** Comparing with the history. A result that had changed its type while only clients saw it would hold up sagas in every later deploy.

**Cost.** Sagas that would send such a command wait for the roll, even if they never read its result.

**Two regressions**, found by an independent tester.

- A rollback of a build that only added an enum's constant was refused, since the running build alone was taken for "every build". The history now tells which constants and tags every build has had.
- A saga that sent a changed command in two stages was held at the second while the deploy waited for it to end, so under load every try was refused. A saga that already holds a changing result now goes on.
  That is safe because the count covers it until it ends. Under `--force` nothing waits for it, so it may get its next result in the old form too.

**A third**, found by an independent tester. A saga that held the result of a leaving action was still held at the command, although the count covers it too. Any leaving part's result now lets it send the command.
In the other order it is still held at the leaving action, and such a build takes two deploys: under `--force`, letting it go on would store a call that no build can make.
The tests are `soMayOneThatHoldsTheResultOfALeavingAction` and `aSagaThatTheDeployWaitsForMayRunALeavingAction`, which is expected to fail.

**What is left.** `restore --classpath` does not compare these results, nor does the first upgrade from 0.2.0, which tells no shapes. A saga that holds a result through two deploys, of which one removes
a field and the next adds one, is missed. Each such saga waits and is listed.

**Test.** `MessagesAcrossBuildsTest.aBuildThatCouldNotReadACommandsResultInARunningSagaIsRefused`, and those after it.
`aRenameInACommandsResultIsRefusedEvenIfItTakesTwoDeploys`, `aRestoreNoticesARenameInACommandsResultThatASagaHolds` and `SchemaTest.aRenameInACommandsResultIsNoticedInTheFirstBuildAfterTheLastRelease` are expected to fail.
