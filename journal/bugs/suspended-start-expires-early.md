# A saga that began just after a suspension expired early

**Found** when [handlers' times were mended](suspended-leader-commits-past-time.md), and left as an assumption.

**Cause.** Only batches in which a handler read the time had it confirmed. Deadlines and keys' lifetimes counted from the stopped clock.

**Fix.** Such a batch commits only if no other leader was elected, which takes a missing replica. So while a peer is silent, every batch that changes anything waits for the round trip, and is dropped if its time was over a second behind.
Unlike a handler's, it passes if two clocks merely disagree, since waits count from the later.

**Rejected.** The round trip for every batch, which a sound cluster's checkouts would all pay for.

**Still open.** A peer that dies, or a link between the peers that is cut, within a second or two of the suspension's start. The leader wakes believing that it hears both.

**Cost.** One more round trip for each commit while a replica is down. It was not measured on real nodes.

**Test.** `SuspendedStartTest`, whose second case is expected to fail.
