# Replicas that were rebuilt away from a full disk are moved back to it

**Found by** an independent tester, who tried the fixes of [two-faults-block-five-rebuilds](two-faults-block-five-rebuilds.md) and [drained-full-disk-stays-full](drained-full-disk-stays-full.md).

**Harm.** The repair does not last. A shard gives up a sound copy for one on the disk that has just filled, and then runs on two working copies for another `rebuildAfter`. No write failed.

**Promise.** If a node "can't keep up for that long, as with a full disk", its replicas "are rebuilt on other nodes" (cluster.md).

**Trigger.** Six nodes in three zones with three copies, `rebuildAfter = 10s`, a disk of 40 MB on n2, and steady writes.

**Seen.** In 2 of 2 runs all three replicas left n2, and one was moved back within 5 s. It lacked a working copy again 53 and 58 s later. The run that went on saw it leave again, and be ordered back within a second.
With room on the disk, nothing moved. 0.6.0 was not run: it has no rule that replaces a live member that falls behind.

**Cause** (read). `ClusterState.failed` holds only while that shard's leader names the member as idle, so it ends with the move. The node is then live, `proven` and the emptiest, and the deletion has freed just enough for a small copy to succeed. The planner does not know a disk's free room.

**Siblings** (read, not run). A third zone of one node gets a copy of everything, and `gather` is urgent there. So its full disk should be refilled for ever, and a plan with such a repair skips levelling and splits.

**Script.** `checks/finds/full-node-gets-replicas-back`.

**Fix.** A node that loses a replica while it runs is passed over (`Probations`): it gets a copy only if no other node will do. That ends when it restarts, or after 8 minutes, and four times as long after each relapse, up to 8.5 hours. The term is a row of the directory from format 7, since the directory's own shard often moves in the same repair.
A node that was silent within `rebuildAfter` is exempt, since it was idle only because it was away.

**Cost.** A mended node that is not restarted stays empty for the rest of its term. One that is never mended is still tried at each term's end.

**Not chosen.** Reporting free room would not help alone: the rebuild itself frees the disk, and a copy that fits says nothing of its growth.

**Test.** `ZonesTest.aNodeWhoseDiskFilledGetsNothingBackUntilItRestartsOrHasWaited`, which also changes the directory's leader.
