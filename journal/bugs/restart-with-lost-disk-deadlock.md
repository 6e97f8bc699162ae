# Two survivors waited for each other when one had lost its disk

**Found by** an independent tester. With n3 left out, n1 and n2 restarted, n2 empty. Neither served again.

**Cause.** Only a peer's proof of the exclusion excused a replica from hearing the third. n2 had forgotten it, and could relearn it only from a leader, which had to be n1.

**Fix.** A replica's own proof is enough, together with a report from the other survivor whose log is no further on. If the own disk is old, a later return is in that peer's log, which is then further on. This is wider than the suggested test, that the peer's log ends before the exclusion: an old disk may hold the entry without knowing that it committed. The bar is the replica's own log, so a replayed split is not taken for a new one. A peer that is only assumed lost gives no such report.

**The model came first.** It has 15 million states with two restarts. It finds the wait without the rule (`NO_OWN_PROOF`), and a broken promise if the peer's position is ignored (`OWN_PROOF_ALONE`). The existing test restarted one survivor at a time.

**Cost.** About a minute more of the model's CPU.

**Tests.** `ExclusionTest.bothSurvivorsMayRestartAtOnceThoughOneDiskIsOldOrEmpty`, and `anOldDiskThatLeavesAMemberOutIsNoProofOnceThatHasReturned` for the other side.
