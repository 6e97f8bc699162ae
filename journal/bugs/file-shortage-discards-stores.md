# A shortage of descriptors passed for damage

**Found by** an independent tester, who had the kernel refuse descriptors in bursts. Sound replicas were discarded on node after node, down to one copy.

**Cause.** A failed read was damage unless its text named a shortage. Java's `listColumnFamilies` drops its error, so that one had no such text; nor has `EIO`, nor any message in another locale.

**Fix.** The rule is turned round: only a failed checksum or a look at the files proves damage. Any other failed read is tried for 255 ms. Waiting for ever, as we did for shortages, would let one
bad sector stop every shard on the loop. So `ShardSupervisor` then stops that replica, keeps its log and store, and starts it again, under the restart guard, once the same read works.
It must also wait for checkpoints under way, or the store would move beneath the new replica. Our first version forgot that a handler may catch the exception: `Proposer` held a batch back only for
a damaged store. `Store.unreadable` now stays true until the replica starts again.

That makes replays more common just when the disk is unwell, and the log had the same fault: `EntryReader` took an I/O error for the end of the log, and the replay then dropped the rest. A read of entries that
no store has is now repeated until it works.

**Cost.** A table with a bad sector used to be rebuilt from peers by itself. Now its replica waits, visibly, for an operator. We found no way to tell that from an outage of storage that all nodes share.

**Tests.** `UnreadableDiskTest` in the simulation, and `StoreDamageTest.filesThatCantBeLookedAtAreNeitherAbsentNorDamaged`.
