# Setting a single node's clock back halts its archive in silence

**Found by** an independent tester. 0.6.0 has it too, in one run.

**Harm.** The loss of the disk loses the writes since the clock was set, while the metric is ahead of the present, so no alert can fire.

**Promise.** `docs/backup.md`: with the archive, "the loss of every disk loses about 3 s at most". It names no condition on clocks for that.

**Trigger.** A single node's clock is two minutes fast, and is set right. The node then takes about ten deposits a second for 20 s.

**Seen.** The restore held 0 of 190 and 0 of 187 deposits, in 2 runs of 2, and the metric was 99 s in the future. With a right clock it held 184 of 190.

**Cause,** read. The shard's time never goes back, so it stands until the clock catches up, but for a millisecond a batch. A cut comes only when that time reaches a new second, and a segment ends only at a cut or at 1 MiB.

**Siblings,** read. A clean stop does not wait either, since `hasArchived` compares the last cut with the wall clock. A larger cluster should do the same if all its clocks are set back together, as by a common time server.

**Test.** `checks/finds/clock-set-back-halts-archive`.

**Open.** No fix has been tried. A restore ends only at a cut, and cuts are named by the shard's time, so shipping segments sooner would not be enough. Either that time must keep moving while the clock is behind it, which changes when every wait and schedule is due, or the archive needs cuts that are not whole seconds, in `CutTiming`, `Chains` and `Restorable` alike.
