# A leader with a full disk let no copy be made

**Found by** an independent tester, who drained a node whose disk had filled while its shard was quiet.

**How it showed.** The node went on leading and kept its replica, and `skald nodes` blamed the receiver. A dead member's rebuild waited in the same way.

**Cause.** A snapshot takes a write on the leader's disk. A leader gave way only once its checkpoints were backlogged, which a quiet shard's never are.

**Fix.** A replica whose last snapshot failed, or waits behind a failing checkpoint, would rather not lead. It hands over to a willing follower, and claims nothing back. `Exports` tries a snapshot every 5 s until one succeeds, since nobody else would ask a follower for one.

**Cost.** One hand-over. If every disk is full nobody is willing, so leadership stays where it is.

**Test.** `BadDisksTest.aLeaderThatCanGiveNoSnapshotMakesWayUntilItCan`.

**What failed.** At first any failing checkpoint made a leader give way, though nobody needed a copy. When all disks lagged together, the first to notice handed over to one that was no better, and `MassSchedulesTest` objected.

**Considered.** Stepping down, as for an unreadable entry. The node is the preferred leader, so it would claim the shard back within seconds, and cut short the copy that its successor had begun. Forgetting the failure after a fixed time would do the same to any long copy.
