# `--new-key` is refused for a refused call while an attempt is under way

Found by an independent tester. It is a regression since release 0.4.0.

**Harm.** The operator is told that the service "may yet apply a request that has failed", though it refused them all. Nothing says that the same command works a moment later. The console's choices come from the same test. No money is lost.

**Promise.** `actions.md`: a call that has been refused for every attempt is not in doubt. If an attempt is under way, `resolve` waits for it.

**Trigger.** An undo or final step is refused for good, and the command arrives during one of its repeats.

**Cause.** An attempt's mark makes `History.inDoubt` true, and `Resolutions.check` asks `Choice.whyNot` before it waits for the attempt.
