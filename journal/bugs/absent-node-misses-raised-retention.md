# A node that was away while the retention was raised dropped keys as it returned

**Found by** an independent tester. Once the node led a shard, deposits were applied twice and cards charged twice, well within the new retention. The simulation showed the same after a pause and after a partition.

**Cause.** [The agreed retention](missed-node-forgets-keys-early.md) comes from the directory, but the time comes from a shard's peers, and came first. The store dropped its windows by the retention
that the node had saved, and the replica still counted as sound. A leader in that state also took stored keys for forgotten.

**Fix.** A node knows whether its agreement is current (`Witnesses`): the directory has been answering it for 3 s with no break, and still is. A store's keys expire only by a time that passed
while that held, and while the replica had the shard's `Retention` row. Otherwise a leader goes by no less than that row's retention.

When every disk is full nobody leads, and keys must still expire. So a majority of the directory's nodes may confirm the agreement instead. One that knows a later agreement, or
whose own retention is longer than the agreed one, sends its agreement with its redirect, and does not count. No encoding changed, and release 0.2.0 ignores that field in a redirect.

**Rejected.**
- Trusting the first answer. After a pause it is an old one that waited in a socket, or comes from the node's own deposed directory.
- Expiring only by the time of the last commit. Idle shards and full disks commit nothing.
- Having an unsure leader forget nothing. An id that is long free would then get its old answer after each restart.

**On the way.** The first tests never had the raise agreed, since two nodes can't restart just after the third has gone. That showed the case of a raise that waits for a leader.

**Cost.** Stores drop no keys for the first 3 s, nor while the node can't reach most of the directory's nodes. After 10 s with no leader, a node sends three more heartbeats a second.

**Later.** A shard that had no leader from the raise on had no record of it. A node that missed the raise could lead it, and apply a repeat. Now a leader whose agreement is not current forgets no key, and
gives neither answer for a stored key or id that seems to have expired. A client gets 429.

That costs only those who use a key or id again after it has expired and before the store has dropped it. They wait for 3 s after a start, or for as long as the directory is out of reach.
`UnsureRetentionTest` covers it.

**Left.** A handler's start and a read of a saga still go by the shard's own record. Making the start wait [did more harm](waiting-start-stalls-other-work.md).
Showing expired sagas meanwhile kept them listed after every skip of the test kit's clock, which `FindingTest` noticed.

**Test.** `ExpiryTest.norOnANode*`, `ExpiryTest.norWhileARaiseWaitsForALeader` and `MissedRaiseTest`, which fail without the fix.
