# A newcomer whose disk stalled while it installed a snapshot stopped every rebuild

**Found by** an independent tester, checking the fix in stuck-move-blocks-rebuilds.md. A new node's syncs stopped at the end of a copy, and another node died. None of its six replicas was rebuilt in 70 s.

**Cause.** Nothing limited one installation. The frozen member answered each heartbeat as busy, which its leader counts as progress. It also kept its node's turn at fetching, and waiting for that turn counts as progress for the node's other order. The two used up the cluster's allowance.

**Fix.** An installation has 5 s, and a second for each 10 MB. After that it goes on, still frozen, but no longer says that it is busy, and gives up the turn. The directory's 15 s then run out as for any other stall. No message or stored form changes.

A limit at the leader was considered first. But it can't tell installing from waiting for a turn, and a new leader doesn't know when either began.

**Cost.** The store reports no progress, so this is a deadline. A move to a disk that installs at under 10 MB/s, and overruns by about 17 s, is given up. Its node may fetch a second snapshot while the first is overdue.

**Tests.** `CatchUpTest.anInstallationThatStallsStopsCountingAsCopyingAndGivesUpItsTurn`, and `aLargerSnapshotHasLongerToBeInstalled` for the other side.
