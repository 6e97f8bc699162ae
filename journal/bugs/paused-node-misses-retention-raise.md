# A node that was paused through a raise of the retention forgot keys

**Found by** an independent tester: 24 of 24 repeated deposits were applied twice. 0.3.0 had [fixed this](absent-node-misses-raised-retention.md), and 0.4.0 had removed that fix together with its promise and its tests.

**Cause.** On its first tick the resumed node let its stores expire keys by the retention that it had last heard of.

**Fix.** A replica forgets a key only while it follows its log, and its node knows that its agreement is the latest. `Witnesses` is back for the second half. The first half is new: a node that missed both a raise and a cut
would have had the right retention, but not the log's record of the extension. A leader that may have missed a raise answers a stored key's repeat from that key, however old it is. 0.3.0 gave 429 there, but nothing promises that a key is ever forgotten.

**What did not work.** On paper I tried the stricter rule, that the leader logs what may be forgotten. Disks that are all full then never free themselves, since they can log nothing, and an idle shard must commit in order to expire.
Nor is it enough: in `MissedRaiseTest.norIfItsShardHasHadNoLeaderSinceTheRaise` the shard's log has never heard of the raise.

**Cost.** Keys outlive the retention while a node can't reach the directory. After 10 s with no leader there, a node sends three more heartbeats a second. No encoding changed.

**Left.** During a roll from 0.4.0 with no leader of the directory, an old node's redirect counts as a confirmation. An unsure leader can also give 410 for a saga that a missed raise would have kept; its id is still never run again.

**Tests.** `MissedRaiseTest` and `ExpiryTest.norOnANode*`, as 0.3.0 had them.
