# Folders from different stops were restored as one copy

**Found by** reading the manual, which admitted it.

**Cause.** Each shard is taken from its best replica, and nothing compared the shards. A step could be applied with no saga, or an event confirmed and never handled.

**Fix.** `ChannelAudit` requires that each shard has handled no more parcels than their sender has made, and no fewer than it has seen confirmed. Otherwise the command refuses.
A stamp at each clean stop would miss nodes that were killed. Comparing a shard's own replicas would refuse the one old disk that a copy may have.

**What remains.** Shards that exchanged no message between the stops pass, each at its own time. Shards that have lost commits through `assume-lost` are not compared.

**Cost.** None worth measuring.

**Tests.** `StoppedCopyTest.disksOfTwoStopsAreRefusedIfAMessageWasSentBetweenThem`. The simulation's restores show that no true copy is refused.
