# A restore forgets that the clock had leapt

**Found by** an independent tester, trying the fix for [a restart that forgot a leap](restart-forgets-clock-leap.md).

**Harm.** After a restore, a deposit that the backup holds applies again when it is repeated within its retention. The manual tells clients to repeat their requests then.

**Promise.** When several clocks are wrong, a key may expire early only "if the clocks leap while their nodes are down" (`docs/promises.md`). Here the node ran, and recorded the leap.

**Trigger.** A single node's clock leaps two days, with a retention of an hour. A backup is taken seconds later, and restored.

**Seen.** Every repeat applied twice, in 3 runs of 3. Without the leap, none of 10 did (one run). It is no regression: 929b5a6eb fails too.
In the original cluster, the keys outlasted the leap, the backup, a SIGTERM and a kill.

**Cause.** `Restore.adapt` makes a checkpoint at the backup's time, which deletes the windows that ended before it.
`Expiry.keptFrom` begins at `Long.MAX_VALUE`, and only a replay of the archive first called `keepFrom(0)`.

**Siblings.** Keys that a raised retention extended could go the same way. They held when the backup came about 6 s after their first expiry, perhaps because their window had not ended.
We did not try three nodes, the archive or `--from-copy`.

**Fix.** Two classes open stores outside a running node: `RestoredFolder`, and `CopiedFolders` for `--from-copy`. Both now call `keepFrom(0)` as they open one. Expired keys stay on disk until the restored node runs and drops them.

**Tests.** `RestoredFolderTest` failed before, as did `checks/finds/restore-forgets-clock-leap`. The call in `CopiedFolders` has no test of its own.
The simulation's restores use neither class, so they still drop such keys. Making 0 every store's default would be the better rule, but it changes the seeds' traces, and came too close to a release.
