# A restore after a rollback charged twice

**Found by** an independent tester. A build that renamed a step was deployed after the backup, and then rolled back. The restore followed the checklist, and 5 of 5 repeated bills were charged again.

**Cause.** `restore` doubted names only if its code differed from the backup's. It inferred from equal code that no other had run.

**Fix.** Any `--classpath` without `--same-names` has the calls in doubt listed, as the checklist says.

**Cost.** Whoever passes the backup's own code, and has deployed nothing, must add `--same-names` or leave the option out.

**Test.** The check of this name.
