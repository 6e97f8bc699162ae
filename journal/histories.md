# Histories

## The problem

Two things can take a cluster's data back in time while disks with the later data still exist: `assume-lost`, and putting back a copy of the stopped cluster. Nothing
said which past a disk belonged to, so Raft's terms and the map's epochs decided, and those mean nothing across two pasts.

- An independent tester gave up n3, made 120 deposits, and started n3 again. With exactly two elections in the lost time, all 120 vanished and every node was steady. With any other number n3 halted.
- A node that was added after a copy [overwrote that copy](bugs/node-of-later-history-overwrites-copy.md). Two rounds of rules had made `Strangers` believe an unknown node
  after 30 s, unless ten answers of the directory had disowned it, or if most of its directory was unknown. Four tests were still expected to fail.
- A copy that was put back made its lost calls again with no hold. So did a shard after `assume-lost`.

## What we chose

**A restore is another cluster.** It already had its own certificates, so `restore --from-copy` only has to turn a copy into a backup. Putting folders back by hand is withdrawn.

**`assume-lost` begins a history, which lists the nodes given up so far, and the witnesses of each.** It is a fact about a data folder. Every frame names its sender's, and one check in `Worker`
drops the others, so Raft knows nothing of it. A node that the list has named since its own history sets its whole folder aside.

**A shard that elects its first leader of a history may have lost commits.** It enters recovery, as a restored one does. A leader that was already serving has lost nothing, and just notes the change.
So giving up a node that no shard waits for holds no payment.

**A node trusts its map and, until the directory answers, its configuration.** `add-node` raises one number, `knownNodes`, in every file.

## What else we weighed

None of these was built.

| option | why not |
| --- | --- |
| Compare terms in `RaftLog.has`, as the tester suggested. | It finds the mix only once the old replica is sent entries. By then it may have voted, or spread its map. It is kept as an assertion, for nodes that were given up under 0.3.0. |
| A history for each shard, in its log. | More exact, since the returning node could keep the replicas of shards that never waited. But every Raft message would need rules for ancestors, and the map would still mix. |
| A random id for each history. | A client that repeats `assume-lost` through another node would begin two, and split the cluster. With the parent and the node as the name, a repeat can't. |
| A set of lost nodes that merges, so that no two histories are unrelated. | After mistakes on both sides of a partition it would set aside both sides' nodes by itself. |
| Set aside every node of an ancestor. | A node that was merely down during the command holds nothing that was lost, and may hold a second shard's needed copy. |
| Check at the TLS handshake. | It is free for each frame, but the history changes on open connections, and the simulation has none. The first history's frames carry no stamp, so they cost nothing either. |
| Copy the folders as they are, under a new history with the old certificates. | Run beside its original, the copy would tell the original's nodes to set their data aside. It could also not change the number of nodes or their ports. |
| Delete `Strangers`, since a certificate now proves membership. | Someone who follows the old manual and puts folders back would lose even the protection of 0.3.0. |
| A random mark for each of the directory's leaderships, which would expose any fork. | It would make an election a change of history, and a race with `assume-lost` could split a sound cluster. |

## What we had not foreseen

**Setting data aside made a mistaken command dangerous.** Before, a lone cut-off node could be told that both its peers were lost, to no effect. Now they would obey when the link healed.
So most of the other nodes with replicas must answer.

**The lost node's disk is not the only one with lost writes.** We first set aside only that node. An independent tester gave another node back the volume that it had lacked during the command,
and its replicas halted. Setting aside every node that was asked would condemn a sound disk whose node died before it saved the history, just when the third is empty.
So the command takes two steps, and the second lists the nodes that have saved the first. Their disks from before it are certainly the wrong ones.

**Shards mix histories too.** A shard that has lost commits gives its new parcels the numbers of the lost ones. Their receivers dropped them as repeats, and then confirmed them, so steps and
events that were sent *after* the command vanished. In the other direction it waited for ever for parcels that their senders had deleted. We found this by reading, and the new drill then failed in 2 of 29 seeds.
Each parcel now says where each of its sender's losses began, and what has been confirmed. That is two bytes a parcel and one a receipt. Numbering afresh would have been simpler, but delivers twice the parcels that
survived unconfirmed. A handshake of its own needs a new frame and a state at both ends.
We first exempted a shard's channel to itself, since both its ends lose the same commits. But a split turns such channels into ordinary ones, and ordinary ones into such. A sweep of 2,000 drills
lost events in three, and the exemption went.

**So does the directory.** A tester lost the commit that listed n6, which held replicas of other shards, and the directory's leader halted on the unknown node. Nodes now compare the directory's whole record with
their map once in each history, and send back what it lacks. The directory plans nothing until it lists every holder of a replica.

**"All but one folder" is the wrong rule for a copy.** Drained nodes have no data, and a stale replica can outlive its whole group. The rule is a majority of each shard's members, by its own log.

## What is left

- Folders that are all put back by hand. Each node then sees the very bytes that a restart would show it, so no rule of its own can differ. A file's inode or birth time would catch `cp`, but not a volume's snapshot,
  and would refuse an honest move. A witness outside the cluster would have to be up for every start. So it is an assumption of the promises.
- A node that was given up under an earlier release, which wrote that down nowhere. Its disk looks like that of a node which was only down for the upgrade. Emptying it is an upgrade step.
- Shards are not rolled back together, so a loss can break a saga in two. Only a restore is consistent.
- The node that was given up counts as a bad disk until it is rebuilt. If it meets only an empty or old disk, both are of the old history, and nothing tells them.
- An old disk on another machine, whose file was not updated, waits for an operator if every node that it knows is gone. It used to wait 30 s and guess.
