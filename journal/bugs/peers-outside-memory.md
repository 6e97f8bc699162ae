# What a node holds for its peers can exceed its share of `memory`

**Open.** **Found by** us, by reading. We have not seen a node pass `memory` for this.

**Cause.** A loop's share for frames binds only a link that already holds 256 KiB, so that dead peers can't starve live ones. Every link can therefore hold that much and one more frame, of up to 32 MiB.
With a frame of 1 MiB for each of 97 peers, one loop held 97 MiB where the node's share was 29. Nothing counts a connection's TLS buffers either, or [a frame that has partly arrived](large-answers-halt-node.md).

**Weighed, and not built.** Without the allowance, peers that read nothing would fill the share, and heartbeats to the others would be dropped. A smaller frame for a full loop would never let a large batch through.

**Test.** `TransportTest.whatANodeHoldsForManyPeersFitsInItsShareOfMemory`, which is expected to fail. It shows the allowance, and does not measure TLS buffers or partial frames.
