# Named states, and invariants that halt a replica

## Problem

A review set our replication beside etcd's, Kafka's and TigerBeetle's. `FollowerProgress` had 28 mutable fields, nine of them flags. `Raft` had a role, a nullable leader state and five flags.
The package checked one invariant, and `RaftLog.commitTo` took an index past the log. Worse, `RaftLog.has` said yes to any position at or below the commit index, whatever its term. A replica with
committed entries that its leader lacked therefore went on as if they agreed, or took a snapshot in their place.

## States

| Of | States | Replaces |
| --- | --- | --- |
| A replica (`Phase`) | new, replaying, probing, joined, installing, halted, closed | `closed`, `frozen`, and two nullable fields read in combination |
| A member (`Role`) | unattached, follower, pre-candidate, candidate, leader | The role, the leader's number, and eight fields about that leader, now in `FollowerState` |
| A leader's follower (`FollowerProgress.State`) | replicating, backing off, reading, snapshot, closed | `resting`, `reading`, `closed` |
| What a follower says (`Readiness`) | full, following, reluctant, willing | Three booleans, in the frame too |

Each `become` lists what may precede a state. `Raft` no longer keeps its own term and vote, which the log has. `Contact`, `Inflights` and `Headway` took the rest of `FollowerProgress`.

We first meant "full" and "frozen" to be a follower's state and a role. Neither is. A follower can be full while the leader reads its disk for it, and a member that is installing a snapshot still follows and votes.

## What a broken invariant does

| Option | Verdict |
| --- | --- |
| Java's `assert` | Off where it matters |
| Halt the node, as etcd and TigerBeetle do | They run one group in a process. Here one bad shard would stop dozens, on each of three nodes |
| Treat it as damage, and rebuild from peers | The replica that notices may hold the only true copy |
| Halt the replica, and keep its files | Chosen. Its shard goes on with the other two, and `skald status` gives the reason |

A halted replica keeps its files even if its shard is moved away, and its entries are relocated, so that it does not hold back the node's log. A restart tries again.

A leader that gets an acknowledgement from beyond its log does not halt, though one of the two is wrong. One stale disk could otherwise halt each leader in turn. The follower halts instead, at the first entry of that leader's term.

A committed entry's term is known only while it is in the cache. For an older one, the check is that the leader's term there is no later than the oldest that is known. That suffices, since a leader that lacks an entry fills
its place from a later term. Two histories that reuse a term can't be told apart here, nor can a snapshot that ends past the commit index be compared with anything.

We tried it on real nodes, by rolling all three disks back, running on, and returning one true disk. In one shard of three the true disk's log won the election, and both other replicas halted, so the shard stopped.
The other two shards went on with no replica halted, so the checks are no guard against mixing histories. That takes [their identities](../docs/restore.md#a-node-that-will-never-return).

## Cost

Each check is a comparison, made once for a log entry or a message, and formats nothing unless it fails. We did not time them. No seed has halted a replica, and the simulation fails if one does.
