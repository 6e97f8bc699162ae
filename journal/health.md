# Two kinds of health

## The problem

`/health` needed each replica to know its leader. On separate machines, two nodes that were cut from each other both answered 503
for all 12 s, while they served every request by way of the third. A load balancer would have sent everything to that third.
A restarted node once went 200, 503, 200. `HealthTest` reproduced the first, and showed a cause for the second: any change of leader failed
the health of the nodes that took part, for as long as no leader was known.

One answer served three readers, who need different things.

| reader | asks |
| --- | --- |
| A load balancer | Are requests served here? |
| Whoever replaces disks | Does this node hold all that it has acknowledged? |
| Whoever restarts nodes in turn | Could the others serve without the next one? |

During the cut the answers are yes, yes and no.

## Options

| option | verdict |
| --- | --- |
| Drop the leader from health | A node that is cut from everyone would stay healthy. |
| Count a peer's refusal of a pre-vote as a sign of a leader | A peer also refuses while it catches up, when there may be none. |
| Send replication around the cut too | It would hide the cut from `skald restart`, which would then stop the only node between the two. |
| Try a request | Chosen. A replica that has known no leader for 300 ms sends its shard a listing of one row, as a client would. An answer counts for 2.5 s, and so does a known leader. |

The old rule is `/health/steady`, on which `skald restart`, `upgrade` and `status` rely. The price is that a node which is cut from
everyone says so 2.5 s later than it did. The simulation loses its next disk on the looser word, which tests the second question.

A move still fails the health of its members for a moment, since the new group has not yet caught up.

## Clients that wait on a node that is cut off

A node that was cut off held each start for its whole wait, so checkouts' p99 was 34 s around a partition with a gap of under 1 s. It now answers 503 after 4 s, which made that 4.2 to 4.4 s.

| rule | trouble |
| --- | --- |
| End a wait that has been silent for 1.2 s | It never fired in the test, probably because each new guess at the leader sends the request again. |
| End it after 4 s, if none of the loop's replicas reaches a leader | Loops without replicas held 60 of 120 clients for 24 s. A loop with one leaderless replica turned away 27 of 55 clients of healthy shards. |
| **The same, judged by all of the node's replicas** | Chosen. A cut of 3 s is too short for it, and gave a p99 of 21 s. |

## Health is about the node

With one host dead and one restarted among twelve, six of the eleven live nodes failed `/health`. Five held a shard without a leader. The sixth
had merely restarted, and the directory confirms a map only when every shard has reported. A load balancer can do nothing useful with either.

The first was easy: a node is in contact if it reaches any shard's leader. The second is a real conflict. A node can't tell an old map from a current
one, so any silent shard might be its own, and "never early" and "never because of another's shard" can't both hold.

| option | verdict |
| --- | --- |
| The directory records each move before it orders it, and vouches from that | Still fails every restarted node while the directory's own shard is down. |
| Ask each shard's members instead of its leader | One survivor of three may not know of the move. |
| Two answers | Chosen. `/health` goes by the saved map after 3 s, in which a forgotten shard's peers would have called. `/health/steady` still waits for proof, and is now the word on which the next disk may be lost. |

An empty disk still waits for the directory before it passes `/health`. Operators replace disks in turn on that word, and it has no map to go by.
