# One late handler makes other objects' calls give up as unknown

**Found** by an independent tester, by reading, and then shown in the simulation.

**Cause.** When a handler is abandoned, its shard's leader starts its memory afresh, as after a failover, and so forgets the calls in flight. Most are repeated under their keys. One that has had its last attempt
gives up as unknown and is listed, though its service answered and no node failed.

**Fix.** The replica still leads, in the same term, so its calls in flight now outlive the leader's memory, as `Survivors`. The new leader takes on each one whose row shows that its mark
committed and its end did not, and does again what waited for the dropped batch: a launch, the saving of a request, or the recording of an end. The culprit's own calls are left behind,
since the abandoned thread may be in one.

**Cost.** The new leader's pacing does not count the attempts that it inherits. Declared limits still do, through the old leader's permits. A split drops calls in flight as before.

**Test.** `BystanderCallsTest.aCallInFlightIsSettledThoughAnotherObjectsHandlerReturnsLate` was expected to fail. `everyRequestOfABusyShard*` moves the hang through the stages of a call, and
failed before in its case with no declared limit.
