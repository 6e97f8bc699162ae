# A node that restarts while one of its links is cut stays unhealthy

**Found by** us, as a cost of [an earlier fix](cut-link-then-dead-leader.md). **It is open.**

**How it shows.** Each replica that the node shares with the far peer says "waiting to hear from" it, until the link is mended. The node passes requests on, and its shards serve from their other two copies.

**Cause.** A restarted disk may be old, so a replica needs both peers' reports before it joins. It can then catch up only from its leader. Replication is never relayed. So `/health` is right: the node's copies don't count.

**Tried.** We let replication take the detours that requests do. The node stayed unhealthy on the four seeds that ran. On three it still had no report, and on the fourth two replicas had not caught up after 15 s. It also made nodes with a cut link pass `/health/steady`, which tells an operator that the node between them may be stopped. 0.4.0 refuses such frames, too.

**Left to try.** From format 5, the near peer could pass on the probe and its report, which the nonce makes safe, and take the lead until the node has caught up.

**Test.** `RelayTest.aNodeThatRestartsWithACutLinkServesAndBecomesHealthy`, which is expected to fail.
