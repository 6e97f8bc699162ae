# A saga that began just after a suspension expired early

**Found** when [handlers' times were mended](suspended-leader-commits-past-time.md), and left as an assumption.

**Cause.** Only batches in which a handler read the time had it confirmed. Deadlines and keys' lifetimes counted from the stopped clock.

**Fix.** Such a batch commits only if no other leader was elected, which takes a missing replica. So while a peer is silent, every batch that changes anything waits for the round trip, and is dropped if its time was over a second behind.
Unlike a handler's, it passes if two clocks merely disagree, since waits count from the later.

**Rejected.** The round trip for every batch, which a sound cluster's checkouts would all pay for.

**Left open.** A peer that dies, or a link between the peers that is cut, within a second or two of the suspension's start. The leader wakes believing that it hears both.

**Tried again.** Until a peer answers, such a leader knows just what a sound one does, so it must ask before every commit. We built that, and the second case passed. But on six simulated nodes, 2 ms apart, a checkout's median
rose from 57 to 77 ms, and `AdmissionTest.undosAndCommandsPassAFloodOfStarts` failed, with 110 ms against its 100. So it was taken out.
The other way is for a follower to refuse the entry, and the leader to take it out of its log. That [has since been built](../suspended-leaders.md).

**Cost.** One more round trip for each commit while a replica is down. It was not measured on real nodes.

**Test.** `SuspendedStartTest`.
