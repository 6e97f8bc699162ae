# The directory

Something must list the nodes, spread the map of shards, and decide what moves. It must stay off the data path, and its cost
to an idle node must not grow with the cluster.

## Where it lives

| Option | Verdict |
|---|---|
| A Raft group of its own | The first plan. It is a special case in formatting, status, metrics, moving and the simulation, and one more RocksDB and heartbeat in every three-node cluster. |
| A built-in durable object | Its state, some 200 KB at 1,000 nodes by estimate, would be rewritten by every change, and every report would be a commit. |
| A table in the first shard, run by that shard's leader | Chosen. Shard 0 always exists, since a lower half keeps its id. Replication, snapshots, moves and rebuilds come free, and operators' requests use the ordinary gateway. |

The price is that the directory shares a loop with that shard's objects, and is down exactly when they are.

## It is a cache, except for nodes

Each shard's own log decides its range and members, and numbers every change with an epoch. So news of a shard merges by
"the higher epoch wins", whether it comes from the directory, a redirect or the node's own replica, in any order. The
directory is the authority only for the list of nodes. This is what lets it be down, late or wrong without harm.

Each row carries the version at which it was written. A node reports the version that it has, and gets the rows after it.
Reports need no commit, so an idle cluster writes nothing.

Who is alive, and which orders are out, is kept in memory only. A new leader waits 3.5 s for reports and plans again, and
counts silence from its own start. So a failover can only put a rebuild off. An order lapses at the shard after 5 s unless it
is repeated. The one place where this needs care is removal: a move to the leaving node might have committed unseen. The node
goes only when every shard has reported, after any such order would have lapsed, that it is elsewhere.

## Unheard is not dead

With [600 starved nodes](separate-machines.md#six-hundred-nodes), the directory's leader did not hear live nodes for 30 s, and
rebuilt them. Only a node's own reports counted.

| Option | Verdict |
|---|---|
| A shard's leader declines to replace a follower that it hears | The order would stand, and use up the allowance for real rebuilds. And a moment's silence would do to move it. |
| A leader reports the followers that are in step | One sample a second of a 30 ms window, which a starved node keeps missing. |
| Every report names the peers whose replication frames came since the last | Chosen. It adds a byte or two for each of about 12 peers. |

Only a shard whose leader has reported within 3.5 s gets an order, and that report names the followers that it heard. So a node
that still answers its leader is not rebuilt, however many reports are lost. A peer's word only puts off a rebuild, by up to a
second after a real death. To be given replicas a node must report itself, since it could not hear of orders otherwise.

The price: a node that reaches a single peer is not rebuilt either, though its other shards are down to two copies. That was
already so for a node that reached only the directory.

## Planning

This is the first planner. [Placement](placement.md) tells of the one that replaced it.

The planner is a function from one survey to a few orders: rebuild, drain, part replicas that share a machine or zone, split,
even out replicas, even out leaders. Load is the width of the hash range, because splits make shards unequal. Measured heat
is not used. A node has about 12 replicas, so it has at most 24 peers in replication, with no further rule.

The first planner split before it moved, to copy less. Growing from 3 nodes to 300, the three holders spent all their
allowance on splits, and had not finished after 500 rounds. Holders now split for at most twice their number, and then
spread out. `PlannerTest` takes that cluster to 1,200 shards, with every node within 15% of an even share.

Looking for a better-separated node cost a pass over all nodes for each replica, in vain wherever there are fewer than three
zones. It now looks at a few specimens of each zone first.

## Cost against size

The figures are in [their own entry](growing-measured.md#cost-against-size). Idle cost is flat, except at the directory's leader,
which gets one report a second from each node, bundled by its neighbours. Under load every node once came to dial every other. It now dials its row and
column of the [grid](relaying.md).

The first figures for memory, 0.3 to 1.7 MB a node, were too low: the baseline still held the cluster measured before.

## Health needs a whole map

`/health` is the word on which an operator may lose the next disk, so a node must know of every replica that it should have.

| Rule | What was wrong |
|---|---|
| It has as many replicas as its map lists | One just dropped stood in for one not yet opened, and the upper half of a split did not count until its members were known. Seed 70006787 lost data. |
| It has each replica that its map lists, and has heard of itself from the directory | Any peer's news lists the node too, and an old disk has its old map. A node that had been given a shard, and could not hear its peers, said 200 without it. The seeds were blind to this: their nemesis also compared the node's map with the true one, which no operator can. |
| The directory has answered in this run | The directory learns of a move afterwards, and may have missed it. |
| All the other nodes but one have answered | Sound with no timing at all, but a large cluster always has two nodes down. Not built. |
| Every shard's leader has reported to the directory since this run's first hello | Chosen. The answer lists the node's shards. A later move needs the node itself, and a later split comes through its log. |

The price is up to a second, and a 503 from restarted nodes while any shard is leaderless. `HealthTest` has a case for each of
the first three rows, and the nemesis now goes by `/health` alone. In theory a deposed leader's report could still vouch for an old
map, if the directory and the node had both missed everything from the group that replaced it.
