# A deploy during a recovery charged repeats twice

**Found by** an independent tester, on three real nodes.

**How it showed.** A cluster was restored with the backup's code. Before `end-recovery`, a deploy renamed the paying step. All 5 repeated bills
were charged again, and nothing was listed.

**Cause.** Whether names still give the lost cluster's keys was decided once, by `skald restore`.

**Fix.** Each shard stores the build that last led it (`LastBuild`). A leader of another build marks every loss as having other names, before its
first turn, so calls in doubt are listed from then on. That needs no command, and so covers containers, `assume-lost`, and work that is still in
doubt after `end-recovery`.

A manifest's digest was the first idea, but does not show a changed `callName()`. So a node also hashes the application's files as it starts.
`restore` stores the hash of the code that it judged, which catches an upgrade before the first start on one machine.

**Cost.** A node reads the application's files once as it starts, beside the recovery of its log. After a deploy during a recovery, every new call waits
for an operator until `end-recovery`, even if no name has changed. A node whose command line `skald` did not make has only its manifest to go by.

**Test.** `RestoredCoursesTest.aCallWaitsAfterADeployButNotAfterARestartOrOnceTheRecoveryHasEnded`.
