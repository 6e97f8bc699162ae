# One late handler makes other objects' calls give up as unknown

**Still open.**

**Found** by an independent tester, by reading, and then shown in the simulation.

**Cause.** When a handler is abandoned, its shard's leader starts its memory afresh, as after a failover, and so forgets the calls in flight. Most are repeated under their keys. One that has had its last attempt
gives up as unknown and is listed, though its service answered and no node failed.

**Not tried.** Calls in flight would have to outlive the leader's memory.

**Test.** `BystanderCallsTest.aCallInFlightIsSettledThoughAnotherObjectsHandlerReturnsLate` is expected to fail. The test beside it is the control.
