# Setting a single node's clock back halts its archive in silence

**Found by** an independent tester. 0.6.0 has it too, in one run.

**Harm.** The loss of the disk loses the writes since the clock was set, while the metric is ahead of the present, so no alert can fire.

**Promise.** `docs/backup.md`: with the archive, "the loss of every disk loses about 3 s at most". It names no condition on clocks for that.

**Trigger.** A single node's clock is two minutes fast, and is set right. The node then takes about ten deposits a second for 20 s.

**Seen.** The restore held 0 of 190 and 0 of 187 deposits, in 2 runs of 2, and the metric was 99 s in the future. With a right clock it held 184 of 190.

**Cause,** read. The shard's time never goes back, so it stands until the clock catches up, but for a millisecond a batch. A cut comes only when that time reaches a new second, and a segment ends only at a cut or at 1 MiB.

**Siblings,** read. A clean stop does not wait either, since `hasArchived` compares the last cut with the wall clock. A larger cluster should do the same if all its clocks are set back together, as by a common time server.

**Test.** `checks/finds/clock-set-back-halts-archive`.

**Fix.** Cuts have a clock of their own, `CutClock`. While the clocks are over 2 s behind the latest cut, it names the next second every 2 s, until they have caught up. The shard's time still stands, so no wait or schedule changes. The shards of a single node share one such clock, so their cuts keep clients' order. A clean stop waits for its next second. The alert now also fires if the restorable time stands still.

| rejected | why |
| --- | --- |
| The shard's time goes on at half pace | Every schedule would go on firing early after the mend. |
| Cuts at the midpoint of the clock and a fixed anchor | A leader that wakes from a suspension would overshoot by half of it, and take other shards along. |
| Offer such seconds on several nodes too | Their shards go on from different cuts at different moments, and we found no common anchor without a message. |

**Cost.** For twice the error, a cut comes every 2 s, and its name is ahead of the true time. So `--at` gives an earlier state than its time says.

**Left.** If all clocks of a replicated shard are set back, its cuts go on but are in doubt. The writes are in the bucket, the alert fires, and `--any-order` restores them. The console's tile does not warn of a time in the future.

**Tests.** `ArchiveTest#aLoneNodeWhoseClockIsSetBackGoesOnArchivingInOrder` and `#aClusterWhoseClocksAreAllSetBackGoesOnArchivingInDoubt`, and `alerts-test.yml`.
