# Sound blocking calls made a node forget its fatal messages

**Found** by an independent tester, on a real node. Three fatal messages killed it in turn without end, where 0.4.0 died six times. No release had this bug.

**Cause.** A node keeps its latest 64 suspects. After [an earlier fix](blocking-code-ends-every-node.md), each death added up to 32 calls that were merely blocked, which pushed the proven culprits out.

**Fix and cost.** [Blocking code is no longer noted](restarts-put-off-sound-calls.md).

**Test.** `FatalWorkTest.aSoundCallIsNotPutOffForHavingBeenBlockedAtEachKill` shows that a blocked call is no suspect.
