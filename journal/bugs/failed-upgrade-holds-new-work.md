# An upgrade that fails in its check goes on refusing new work

**Found by** an independent tester (a model), from an earlier tester's lead.

**Harm.** The command exits with 1, says only "the shard has no leader", and has touched no node. Once every node is steady again, each start of a saga that the new build lacks still gets 429, "a deploy is under way". By the code, that lasts an hour, and no command withdraws a build.

**Promise.** `docs/upgrades.md` keeps work refused only while the command waits, or if it "is interrupted". `docs/cli.md` says that 1 means failed or refused, and a refused build is withdrawn.

**Trigger.** A shard other than the directory's has no leader while `skald upgrade` checks a build that retires a saga.

**Seen** in 2 runs of 2, for the 30 s that the check waits. The same outage with no upgrade passed (one run). The check is `checks/finds/failed-upgrade-holds-new-work`.

**Cause** (read). `UpgradeCheck.run` withdraws the announcement only on `Refused`, and `Preflight.needs` throws `UncheckedIOException`. `UpgradeCommand.deploy` calls `check` outside its own `withdrawAfter`.

**Siblings** (read). An `announce` that fails after an earlier one does the same. `Preflight.withdrawAfter` hides its own failure in a suppressed exception. While the announcement stands, `Peers.isUpgrading` is true, so backups to a bucket hold no code.

**Fix.** `UpgradeCheck.run` withdraws the build after any failure, and so does a roll that fails with an unchecked exception. If the directory can't be reached for that, the command says that the hold stands and how to end it.

**Test.** `UpgradeFailureTest`.
