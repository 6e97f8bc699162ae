# Writing to peers, and knowing which of them answer

This replaces the grid and the pacing that [Relaying through a grid](relaying.md) describes. That page still has the only figures from real
hosts. **Everything here was measured in the simulation.**
Its limit of 10 ms on waiting proved a mistake, and [two hops came back](writes-at-any-size.md).

## The problems

- There were three ways to send, chosen by the number of nodes: at once up to 6, in paced bundles up to 12, and through a grid beyond.
- Pacing waited 0.6 ms for each write of the last round, whether or not the loop was busy. By arithmetic that added up to 300 ms at 600 nodes.
- A node that was cut from its row and column, yet heard one follower, kept leading shards that nobody could reach.
- Five senders each had their own way to time out a leader. A gateway with no replica of a shard asked about its waits once a second, and took
  silence for an answer a second later.

## Measuring

`bin/simulate --peak NODES` gives work a cost, and sends the standard carts through any node, with a provider of 300 ms and a round trip of 2 ms.
A write costs 100 µs, which is the 35 µs measured at a sender plus a guess for the reader and the network. Each node has three shards. The figures are
checkouts' p50 and p99 in ms beyond the provider, over half a second of arrivals, from one seed. Every checkout finished in every run.

| | 12 nodes of 3 loops | 25 nodes | 100 nodes | 600 nodes |
| --- | --- | --- | --- | --- |
| checkouts and events a second | 25,000 and 100,000 | 25,000 | 100,000 | 25,000 and 200,000 |
| Every frame at once, straight to its peer | 92, 161 | 109, 177 | 299, 433 | 53, 102 |
| The grid with its pacing, as it was | 84, 149 | 102, 173 | 145, 231 | 142, 226 |
| The grid with no pacing | 79, 143 | 86, 151 | 120, 189 | 56, 97 |
| **Straight, with a budget of writes** | 82, 145 | 89, 153 | 134, 210 | 58, 109 |

Twelve nodes were a single row, so the grid's rows there show only gathering by one loop.

- **Pacing cost 86 ms at the median at 600 nodes, not 300.** The estimate had assumed that all 48 links have something waiting at each round.
- **We expected no pacing to be much worse under load, and it was the best.** A simulated loop pays for its writes itself, so a busy one batches
  without being told. On real hosts it does not: the kernel's share runs elsewhere, and a shorter wait once made the median worse (relaying.md).
  So some limit on writes stays, but it must cost nothing when there is room.
- **With no limit at all, 100 busy nodes more than double their wait.** That is the case that the grid was built for. A budget recovers nearly all of it.

## Decision

Send straight, and drop the grid. Its best variant is 4 to 12% better than the budget in these runs. For that it makes every node depend on about 2√N relays,
so that one slow or dead host delays shards that it does not hold, and it needed its own rules for stopping relays, kept bundles and detours.

A loop may make a write every 0.4 ms, and saves up 32. Beyond that its peers take turns, but no frame waits over 10 ms. These numbers were chosen to lie
near the pacing that real hosts had favoured at 12 nodes, and were not tuned. One loop gathers a node's frames for each peer, except that a loop which
already replicates with a peer writes to it directly. That one rule gives small clusters their old behaviour with no threshold. There is no bundle format
any more, since the transport already joins a round's frames into one write.

**The price is connections.** Each of 600 busy nodes holds about 1,200, where the grid needed about 100. The directory's leader once lost its shard while it
shook hands with 600 nodes, so each loop now begins at most eight handshakes at a time in each direction, and does not dial again beside a connection that
the peer's machine has accepted. The transport acknowledges every 400 ms, not every 100, since on a quiet link that was a write for each frame. None of
this has been run at that size.

## One failure detector

| option | verdict |
| --- | --- |
| Heartbeats between all pairs | An idle node's cost would grow with the cluster. |
| The directory says who is alive | It is off the data path, and can't see a cut between two other nodes. |
| A leader that few can reach hands over | It must know that it is unreachable, and two such followers would pass the shard back and forth. |
| **Probe on demand, directly and then indirectly, as SWIM does** | Chosen. |

Only an *answer* counts as a sign of life, such as a receipt or a response. Any other frame may be coming over a link that is cut the other way. A peer that is
awaited and silent is pinged at 160 ms, pinged through others at 320 ms, and down at 640 ms. The others are the nodes that share a shard with it. That closes the hole:
a leader needs one of them to stay leader, so whoever reaches that one reaches the leader. Answers return by the way that the question came.

A paused peer answers all its pings at once when it wakes, the relayed ones perhaps first. So a relay is adopted only if no direct answer follows within 40 ms.
Adopting one makes senders repeat their requests, which a slow node does not need.

A relay does not probe on behalf of the pings that it passes on. If it did, a dead node's peers would keep each other probing for ever. So a path of two relays is
found only if the first relay uses the second for its own traffic.

Raft keeps its own timers, because an election must depend on one group's leader and not on its node. The transport's second dial is about one TCP connection.
The directory's verdict that a node is dead is slow on purpose, since it moves data.

## Wrong guesses

- The first runs of the budget showed a p99 of 320 ms at 25 nodes. The simulated network delays each frame by itself, so frames of one write overtook each other,
  and channels asked for them again. Bundles had hidden that. With links that keep order, as TCP does, it was 153.
- Nine scripted tests failed when reports began to use the shared `LeaderClient`. Eight had a trap that took the directory's own first batch for the last batch of a move.
  The ninth needed a node that the directory could not hear, and relays now carried its reports.
- Quicker detection made failovers dearer at first. From the moment that a leader counted as down until its successor was elected, a gateway sent every waiting
  request to a follower at each tick. It now holds them behind one inquiry. In `RelayTest`, 1,000 requests cross an election in under 2,200 frames.
